// The least that a queue in shared memory can cost: one writer and one reader that trust each other, with no
// socket semantics, no way back to TCP and no memory budget. Like a socket, it copies in and copies out.
//
// The queue starts over whenever the writer finds it empty, so that a message usually touches only the page
// that also holds the two positions. While it is not empty, the writer goes back and forth between two
// halves.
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
  uint32_t label;  // the writer's own; anything but UINT32_MAX
  uint32_t size;   // of the bytes that follow
};
constexpr size_t kLargestFrame = size_t{128} << 10;

// All zeros is an empty queue.
template <size_t kHalf>
class Queue {
 public:
  // Writes one frame with the `size` bytes that start `skip` bytes into `pieces`. False if there is no room.
  bool put(uint32_t label, std::span<const iovec> pieces, size_t skip, size_t size) {
    Position tail = tail_.load(std::memory_order_relaxed);
    const Position head = head_.load(std::memory_order_acquire);
    const bool fits = tail.offset % kHalf + footprint(size) + sizeof(Frame) <= kHalf;
    if (head == tail) {
      tail = {tail.lap + 1, 0};
    } else if (half_of(follow(head, tail)) == half_of(tail) && (!fits || tail.offset % kHalf > kWarmBytes)) {
      const auto other_half = static_cast<uint32_t>((1 - half_of(tail)) * kHalf);
      set_frame(tail, {kJump, other_half});
      tail.offset = other_half;
    } else if (!fits) {
      return false;
    }

    set_frame(tail, {label, static_cast<uint32_t>(size)});
    char* out = &bytes_[tail.offset + sizeof(Frame)];
    tail.offset += footprint(size);
    for (const iovec& piece : pieces) {
      const size_t skipped = std::min(skip, piece.iov_len);
      const size_t taken = std::min(size, piece.iov_len - skipped);
      out = std::copy_n(static_cast<const char*>(piece.iov_base) + skipped, taken, out);
      skip -= skipped;
      size -= taken;
    }
    tail_.store(tail, std::memory_order_release);
    return true;
  }

  // Copies the next frame's bytes to `out`. False if there is none.
  bool take(Frame& frame, char* out) {
    const Position tail = tail_.load(std::memory_order_acquire);
    Position head = head_.load(std::memory_order_relaxed);
    if (head == tail) return false;
    head = follow(head, tail);
    if (frame_at(head).label == kJump) head.offset = frame_at(head).size;
    frame = frame_at(head);
    std::memcpy(out, &bytes_[head.offset + sizeof(Frame)], frame.size);
    head.offset += footprint(frame.size);
    head_.store(head, std::memory_order_release);
    return true;
  }

 private:
  static constexpr size_t kWarmBytes = size_t{32} << 10;  // past these, the writer changes halves if it may
  static constexpr uint32_t kJump = UINT32_MAX;           // the label of a frame whose size is an offset

  struct alignas(8) Position {
    uint32_t lap;     // how often the queue has started over
    uint32_t offset;  // into `bytes_`
    bool operator==(const Position&) const = default;
  };

  static uint32_t footprint(size_t size) { return (sizeof(Frame) + size + 15) & ~size_t{15}; }
  static size_t half_of(Position position) { return position.offset / kHalf; }
  // Where the reader's next frame is, given that the writer may have started over.
  static Position follow(Position head, Position tail) {
    return head.lap == tail.lap ? head : Position{tail.lap, 0};
  }

  void set_frame(Position at, const Frame& frame) { std::memcpy(&bytes_[at.offset], &frame, sizeof frame); }
  Frame frame_at(Position at) const {
    Frame frame{};
    std::memcpy(&frame, &bytes_[at.offset], sizeof frame);
    return frame;
  }

  std::atomic<Position> tail_;
  std::atomic<Position> head_;
  char bytes_[2 * kHalf];
};

// Maps part of a sparse file for the rest of the process's life. `offset` is a multiple of the page size.
template <typename Layout>
Layout& map_shared(const std::filesystem::path& path, size_t offset = 0) {
  const base::Descriptor file = base::open_file(path, O_RDWR);
  void* memory = mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(),
                      static_cast<off_t>(offset));
  if (memory == MAP_FAILED) base::fail_errno("map {}", path.string());
  return *static_cast<Layout*>(memory);
}

}  // namespace nearwire::bench
