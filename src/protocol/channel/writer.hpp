// The switch protocol, by which one direction of a connection alternates between TCP and its ring.
//
// Ring bytes always come before the kernel's queue. The reader arms the ring with the number of bytes it has
// taken from TCP. The writer adds to the ring only while it is armed with exactly the number that it has
// sent, so nothing is left on TCP for the new bytes to overtake. The writer may turn to TCP at any moment, if
// it first recalls the unread bytes (recall.hpp). The numbers then differ, and the ring stays closed until
// the reader has caught up. Before any kernel read the reader disarms, which succeeds only if it has seen
// every record.
//
// Arming, disarming, sealing and writing all change the tail word, a write by compare-and-swap after its
// bytes are in place. So a write is wholly before a disarm or a seal, or it fails and is made again over TCP.
#pragma once

#include "protocol/channel/pool.hpp"

namespace nearwire::channel {

// The writing end of a ring. One thread at a time.
class Writer {
 public:
  // A record that is being filled, and that the reader cannot see yet.
  struct Draft {
    uint32_t chunk;   // its first, or kNoChunk if there was no room
    uint32_t length;  // of its bytes

    explicit operator bool() const { return chunk != kNoChunk; }
  };

  Writer() = default;
  Writer(View& view, Ring& ring) : view_(&view), ring_(&ring) {}

  [[nodiscard]] View& view() const { return *view_; }
  [[nodiscard]] Ring& ring() const { return *ring_; }

  // `sent` is all that this end has given to TCP; no kernel write may be under way.
  [[nodiscard]] bool open(uint32_t sent) const { return open(Tail{ring_->tail.load()}, sent); }

  // The tail is read first: if the reader arms with another number after that, the run's number changes too.
  [[nodiscard]] bool open(Tail tail, uint32_t sent) const {
    return tail.open() && ring_->tcp_taken.load() == sent;
  }

  [[nodiscard]] uint32_t unread() const { return distance(ring_->consumed.load(), written_); }

  // For 1 to kMaxRecordBytes bytes.
  Draft reserve(uint32_t length) {
    Channel& channel = *view_->channel;
    const uint32_t chunks = chunks_for(length);
    uint32_t chunk = take_from_block(channel, 0, chunks);
    if (chunk == kNoChunk) [[unlikely]]
      chunk = take_chunks(channel, chunks, view_->mapped_blocks.load());
    return {chunk, length};
  }

  // Where the draft's bytes go.
  [[nodiscard]] unsigned char* bytes_of(Draft draft) const {
    return record_at(*view_->channel, draft.chunk) + sizeof(RecordHeader);
  }

  // Before a commit, if fewer bytes were put in the draft than it was reserved for.
  void trim(Draft& draft, uint32_t length) {
    const uint32_t needed = chunks_for(length);
    const uint32_t spare = chunks_for(std::exchange(draft.length, length)) - needed;
    if (spare != 0) give_back(*view_->channel, {draft.chunk + needed, spare});
  }

  // Makes the draft's bytes count, unless the ring has closed. Then the caller discards it.
  bool commit(Draft draft, uint32_t sent) {
    write_header(draft);
    // A second try, for a reader that has just armed again.
    for (int tries = 0; tries < 2; ++tries) {
      const Tail tail{ring_->tail.load()};
      if (!open(tail, sent)) return false;
      if (commit_once(draft, tail)) return true;
    }
    return false;
  }

  // The two halves of that. The second succeeds if the tail is still one that was found open.
  void write_header(Draft draft) {
    const uint64_t header = draft.length | newest_ << 16;
    static_assert(offsetof(RecordHeader, previous) == 2 && sizeof(RecordHeader) == sizeof header);
    __builtin_memcpy(bytes_of(draft) - sizeof header, &header, sizeof header);
  }
  bool commit_once(Draft draft, Tail tail) {
    const uint32_t written = (written_ + draft.length) & kPositionMask;
    const uint64_t position = (uint64_t{draft.chunk} << Tail::kNewestShift) | written;
    constexpr uint64_t kKept = Tail::kRunMask | Tail::kArmed;
    if (!ring_->tail.replace(tail.word, (tail.word & kKept) | position)) return false;
    written_ = written;
    newest_ = draft.chunk;
    return true;
  }

  void discard(Draft draft) { give_back(*view_->channel, {draft.chunk, chunks_for(draft.length)}); }

  // Lets the reader know, without a system call, whether the kernel can have bytes for it. Call before a
  // kernel write, with that write counted in full, and again after it.
  void publish_sent(uint32_t sent) { ring_->tcp_sent.store(sent + 1); }
  void publish_unknown() { ring_->tcp_sent.store(0); }

 private:
  View* view_ = nullptr;
  Ring* ring_ = nullptr;
  uint32_t written_ = 0;  // the position after the last record committed
  uint32_t newest_ = 0;   // that record's first chunk
};

}  // namespace nearwire::channel
