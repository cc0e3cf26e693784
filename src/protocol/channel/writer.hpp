// The switch protocol, by which one direction of a connection alternates between TCP and its ring.
//
// Ring bytes always come before the kernel's queue. The reader arms the ring with the number of bytes it has
// taken from TCP. The writer adds to the ring only while it is armed with exactly the number that it has
// sent, so nothing is left on TCP for the new bytes to overtake. The writer may turn to TCP at any moment:
// the numbers then differ, and the ring stays closed until the reader has caught up. Before any kernel read
// the reader disarms, which succeeds only if it has seen every record.
//
// Arming, disarming, sealing and writing all change the tail word, a write by compare-and-swap after its
// bytes are in place. So a write is wholly before a disarm or a seal, or it fails and is made again over TCP.
#pragma once

#include <algorithm>

#include "protocol/channel/pool.hpp"

namespace nearwire::channel {

// How far a writer may be ahead of its reader, so that one slow connection leaves chunks for the others.
inline constexpr uint32_t kRingBytes = 1U << 20;

// The writing end of a ring. One thread at a time.
class Writer {
 public:
  // A record that is being filled, and that the reader cannot see yet.
  struct Draft {
    Extent extent;
    unsigned char* bytes = nullptr;  // null if there was no room
  };

  Writer() = default;
  Writer(Channel& channel, Ring& ring, Spare& spare) : channel_(&channel), ring_(&ring), spare_(&spare) {}

  // `sent` is all that this end has given to TCP; no kernel write may be under way.
  [[nodiscard]] bool open(uint64_t sent) const { return open(Tail{ring_->tail.load()}, sent); }

  // The reader has taken all of that, and then turned to the kernel.
  [[nodiscard]] bool reader_waits_on_tcp(uint64_t sent) const {
    const Tail tail{ring_->tail.load()};
    return !tail.open() && !tail.sealed() && (tail.word & Tail::kRunMask) != 0 &&
           ring_->tcp_taken.load() == sent;
  }

  [[nodiscard]] uint32_t unread() const { return written_ - ring_->consumed.load(); }

  // Changes whenever the reader reads, from the ring or from TCP.
  [[nodiscard]] uint64_t reader_progress() const { return ring_->consumed.load() + ring_->tcp_taken.load(); }

  // Lets the writer be less far ahead than kRingBytes, though always by one whole record.
  void set_limit(uint32_t bytes) { limit_ = std::clamp(bytes, kMaxRecordBytes, kRingBytes); }
  [[nodiscard]] uint32_t limit() const { return limit_; }

  // For 1 to kMaxRecordBytes bytes, if that leaves at most `window` unread, from the first `blocks`.
  Draft reserve(uint32_t length, uint32_t window = kRingBytes, uint32_t blocks = kBlocks) {
    if (unread() > std::min(window, limit_) - length) return {};
    Extent extent = spare_->take(*channel_, chunks_for(length));
    if (extent.chunks == 0) extent = take_chunks(*channel_, chunks_for(length), blocks);
    if (extent.chunks == 0) return {};
    return {extent, record_at(*channel_, extent.first) + sizeof(RecordHeader)};
  }

  // Makes the draft's first `length` bytes count, unless the ring has closed. Then the caller discards it.
  bool commit(Draft& draft, uint32_t length, uint64_t sent) {
    trim(draft, length);
    const RecordHeader header{length, newest_};
    __builtin_memcpy(draft.bytes - sizeof header, &header, sizeof header);
    const uint64_t position = (uint64_t{draft.extent.first} << Tail::kNewestShift) | (written_ + length);
    constexpr uint64_t kKept = Tail::kRunMask | Tail::kArmed | Tail::kWriterWaits;
    uint64_t word = ring_->tail.load();
    // A second try, for a reader that has just cleared kWriterWaits or armed again.
    for (int tries = 0; tries < 2 && open(Tail{word}, sent); ++tries) {
      if (!ring_->tail.compare_exchange(word, (word & kKept) | position)) continue;
      written_ += length;
      newest_ = draft.extent.first;
      return true;
    }
    return false;
  }

  void discard(const Draft& draft) { give_back(*channel_, draft.extent); }

  // Lets the reader know, without a system call, whether the kernel can have bytes for it. Call before a
  // kernel write, with that write counted in full, and again after it.
  void publish_sent(uint64_t sent) { ring_->tcp_sent.store(sent + 1); }

  // Asks to be told when there is room. More than kSmallRecordBytes must be unread, unless the ring is
  // closed. The caller then checks `reader_progress` once more.
  void await_room() { ring_->tail.fetch_or(Tail::kWriterWaits); }

 private:
  // `tail` is read first: if the reader arms with another number after that, the run's number changes too.
  [[nodiscard]] bool open(Tail tail, uint64_t sent) const {
    return tail.open() && ring_->tcp_taken.load() == sent;
  }

  void trim(Draft& draft, uint32_t length) {
    const uint32_t needed = chunks_for(length);
    if (needed == draft.extent.chunks) return;
    give_back(*channel_, {draft.extent.first + needed, draft.extent.chunks - needed});
    draft.extent.chunks = needed;
  }

  Channel* channel_ = nullptr;
  Ring* ring_ = nullptr;
  Spare* spare_ = nullptr;
  uint32_t written_ = 0;
  uint32_t newest_ = 0;
  uint32_t limit_ = kRingBytes;
};

}  // namespace nearwire::channel
