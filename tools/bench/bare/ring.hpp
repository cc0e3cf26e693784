// The benchmarks' limit: a ring with one writer and one reader that trust each other. It has no socket
// semantics, no way back to TCP and no memory budget. Like a socket, it copies in and copies out.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <span>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::bench {

struct Frame {
  uint32_t label;  // the writer's own; never kSkip
  uint32_t size;
};

// All zeros is an empty ring.
class BareRing {
 public:
  static constexpr size_t kLargestFrame = size_t{64} << 10;

  // Writes one frame with the `size` bytes that start `skip` bytes into `pieces`. False if there is no room.
  bool put(uint32_t label, std::span<const iovec> pieces, size_t skip, size_t size) {
    const size_t needed = footprint(size);
    uint64_t tail = written_;
    const size_t offset = tail % kCapacity;
    const bool due_to_look = offset >= std::max(kHotBytes, needed) || tail + needed - seen_head_ > kCapacity;
    if (due_to_look) seen_head_ = head_.load(std::memory_order_acquire);
    // A frame is never split. Starting again when the ring is empty keeps its traffic in cache.
    const bool restart =
        offset + needed > kCapacity || (due_to_look && seen_head_ == tail && offset >= needed);
    if (restart) tail += kCapacity - offset;
    if (tail + needed - seen_head_ > kCapacity) return false;
    if (restart) set_frame(written_, {kSkip, 0});

    set_frame(tail, {label, static_cast<uint32_t>(size)});
    char* out = &bytes_[tail % kCapacity + sizeof(Frame)];
    for (const iovec& piece : pieces) {
      const size_t skipped = std::min(skip, piece.iov_len);
      const size_t taken = std::min(size, piece.iov_len - skipped);
      out = std::copy_n(static_cast<const char*>(piece.iov_base) + skipped, taken, out);
      skip -= skipped;
      size -= taken;
    }
    tail_.store(written_ = tail + needed, std::memory_order_release);
    return true;
  }

  // Copies the next frame's bytes to `out`. False if there is none.
  bool take(Frame& frame, char* out) {
    uint64_t head = head_.load(std::memory_order_relaxed);
    if (head == tail_.load(std::memory_order_acquire)) return false;
    if (frame_at(head).label == kSkip) head += kCapacity - head % kCapacity;
    frame = frame_at(head);
    std::memcpy(out, &bytes_[head % kCapacity + sizeof(Frame)], frame.size);
    head_.store(head + footprint(frame.size), std::memory_order_release);
    return true;
  }

 private:
  static constexpr size_t kCapacity = size_t{1} << 20;
  static constexpr size_t kHotBytes = size_t{16} << 10;
  static constexpr uint32_t kSkip = UINT32_MAX;

  static size_t footprint(size_t size) { return (sizeof(Frame) + size + 63) & ~size_t{63}; }

  void set_frame(uint64_t at, const Frame& frame) {
    std::memcpy(&bytes_[at % kCapacity], &frame, sizeof frame);
  }
  Frame frame_at(uint64_t at) const {
    Frame frame{};
    std::memcpy(&frame, &bytes_[at % kCapacity], sizeof frame);
    return frame;
  }

  alignas(64) std::atomic<uint64_t> tail_;
  alignas(64) std::atomic<uint64_t> head_;
  alignas(64) uint64_t written_;  // these two are the writer's alone
  uint64_t seen_head_;
  alignas(64) char bytes_[kCapacity];
};

// Maps a file that starts empty, for the rest of the process's life.
template <typename Layout>
Layout& map_shared(const std::filesystem::path& path) {
  const base::Descriptor file = base::open_file(path, O_RDWR);
  base::check(ftruncate(file.get(), sizeof(Layout)), "size {}", path.string());
  void* memory = mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) base::fail_errno("map {}", path.string());
  return *static_cast<Layout*>(memory);
}

}  // namespace nearwire::bench
