// The reading end of a ring. The protocol is at the top of writer.hpp.
//
// Records are chained from newest to oldest, so that a writer never touches one after its commit and the
// reader can free each as soon as it is read. `collect` walks the new ones, checks them, and notes their
// order in private memory. Nothing but payload is read from shared memory after that.
#pragma once

#include "protocol/channel/pool.hpp"

namespace nearwire::channel {

// One side's private notes on the records it has collected, by first chunk. Its readers share them.
struct Ledger {
  struct Entry {
    uint16_t length;  // never runs past the end of the block, whatever the other side does
    uint16_t next;
  };
  Spare spare;
  Entry entries[kChunks];
};

// For writing, since a reply is likely to reuse these lines. Both at once, before the header gives the
// length.
inline void prefetch_record(Channel& channel, uint32_t chunk) {
  __builtin_prefetch(record_at(channel, chunk), 1);
  __builtin_prefetch(record_at(channel, chunk) + 64, 1);
}

// One thread at a time.
class Reader {
 public:
  Reader() = default;
  Reader(Channel& channel, Ring& ring, Ledger& ledger) : channel_(&channel), ring_(&ring), ledger_(&ledger) {}

  // Takes note of new records. False if the ring holds nonsense.
  [[nodiscard]] bool collect() {
    const Tail tail{ring_->tail.load()};
    uint32_t missing = tail.written() - collected_;
    // Readiness is judged by the shared count, and a forged one would keep the socket readable for ever.
    if (missing == 0) return ring_->consumed.load() == consumed_;
    if (missing > sizeof channel_->pool - unread()) return false;
    uint32_t chunk = tail.newest();
    uint32_t next = 0;
    prefetch_record(*channel_, chunk);
    for (uint32_t records = 0;; ++records) {
      const RecordHeader header = read_header(chunk);
      if (records == kChunks || header.length == 0 || header.length > missing ||
          !fits(chunk, header.length)) {
        return false;
      }
      ledger_->entries[chunk] = {static_cast<uint16_t>(header.length), static_cast<uint16_t>(next)};
      missing -= header.length;
      if (missing == 0) break;
      next = chunk;
      chunk = header.previous % kChunks;
    }
    if (unread() == 0) {
      head_ = {chunk, 0};
    } else {
      ledger_->entries[newest_].next = static_cast<uint16_t>(chunk);
    }
    newest_ = tail.newest();
    collected_ = tail.written();
    if (unread() > peak_) peak_ = unread();
    return true;
  }

  // Collected, and not yet read.
  [[nodiscard]] uint32_t unread() const { return collected_ - consumed_; }
  [[nodiscard]] uint32_t collected() const { return collected_; }

  // Passes up to `limit` collected bytes to `take(bytes, count)`, which returns how many it took. Stops when
  // that is fewer than offered, and returns the total.
  template <typename Take>
  uint32_t read(size_t limit, bool peek, Take&& take) {
    const uint32_t wanted = limit < unread() ? static_cast<uint32_t>(limit) : unread();
    Position at = head_;
    uint32_t done = 0;
    while (done < wanted) {
      const Ledger::Entry entry = ledger_->entries[at.chunk];
      if (entry.length <= at.offset) break;  // the other side has used one chunk twice
      const uint32_t rest = entry.length - at.offset;
      const uint32_t offered = rest < wanted - done ? rest : wanted - done;
      const uint32_t taken = take(record_at(*channel_, at.chunk) + sizeof(RecordHeader) + at.offset, offered);
      done += taken;
      at.offset += taken;
      if (taken < rest) break;
      if (!peek) ledger_->spare.keep_or_give_back(*channel_, {at.chunk, chunks_for(entry.length)});
      at = {entry.next, 0};
    }
    if (peek || done == 0) return done;
    head_ = at;
    consumed_ += done;
    // Pairs with Writer::await_room: this stores and then reads the tail, in `claim_waiting_writer`. No
    // writer waits on a backlog of one small record, so that case needs no fence.
    unread() + done > kSmallRecordBytes ? ring_->consumed.store(consumed_)
                                        : ring_->consumed.store_release(consumed_);
    return done;
  }

  // `taken` is all that this end has taken from TCP; no kernel read may be under way.
  void arm(uint64_t taken) {
    uint64_t word = ring_->tail.load();
    if ((word & (Tail::kArmed | Tail::kSealed)) != 0) return;
    ring_->tcp_taken.store(taken);
    // Only kWriterWaits or a seal can intervene.
    for (int tries = 0; tries < 3; ++tries) {
      const uint64_t run = (word + (uint64_t{1} << Tail::kRunShift)) & Tail::kRunMask;
      if (ring_->tail.compare_exchange(word, (word & ~Tail::kRunMask) | run | Tail::kArmed)) return;
    }
  }

  // True if no record can follow those collected, so that the kernel's queue comes next. Otherwise collect
  // again.
  [[nodiscard]] bool disarm() {
    uint64_t word = ring_->tail.load();
    if (Tail{word}.written() != collected_) return false;
    return !Tail{word}.open() || ring_->tail.compare_exchange(word, word & ~Tail::kArmed);
  }

  // True if the writer has nothing on TCP, and will give notice before it has.
  [[nodiscard]] bool tcp_is_quiet(uint64_t taken) const {
    return Tail{ring_->tail.load()}.open() && ring_->tcp_sent.load() == taken + 1;
  }

  // After a read. True if the writer waits and now has room; the caller must tell it.
  [[nodiscard]] bool claim_waiting_writer(uint64_t taken) {
    if (!Tail{ring_->tail.load()}.writer_waits() || unread() > peak_ / 2 || !tcp_is_quiet(taken))
      return false;
    peak_ = unread();
    ring_->tail.fetch_and(~Tail::kWriterWaits);
    return true;
  }

 private:
  struct Position {
    uint32_t chunk = 0;
    uint32_t offset = 0;
  };

  [[nodiscard]] RecordHeader read_header(uint32_t chunk) const {
    step();
    const auto* shared = reinterpret_cast<const volatile RecordHeader*>(record_at(*channel_, chunk));
    return {shared->length, shared->previous};
  }

  static bool fits(uint32_t chunk, uint32_t length) {
    return length <= kMaxRecordBytes && chunk % kChunksPerBlock + chunks_for(length) <= kChunksPerBlock;
  }

  Channel* channel_ = nullptr;
  Ring* ring_ = nullptr;
  Ledger* ledger_ = nullptr;
  Position head_;           // the next byte to read
  uint32_t newest_ = 0;     // the last record collected
  uint32_t collected_ = 0;  // bytes, modulo 2^32
  uint32_t consumed_ = 0;
  uint32_t peak_ = 0;  // the most unread since the writer was last told of room
};

}  // namespace nearwire::channel
