// The reading end of a ring. The protocol is at the top of writer.hpp.
//
// Records are chained from newest to oldest, so that a writer never touches one after its commit and the
// reader can free each as soon as it is read. `collect` walks the new ones and chains them the other way.
//
// A read counts when a compare-and-swap moves `Ring::consumed`, after its bytes have been copied. So a recall
// can stop the ring at any moment, and send the rest (recall.hpp).
#pragma once

#include <algorithm>

#include "protocol/channel/last_bytes.hpp"
#include "protocol/channel/pool.hpp"

namespace nearwire::channel {

// Results of a read that are no counts.
inline constexpr long kOvertaken = -1;  // the ring has been frozen, and nothing was read
inline constexpr long kNonsense = -2;   // the ring cannot be believed

// Reads a record's header once. Its length is 0 unless the record lies wholly in one mapped block.
inline RecordHeader checked_header(const View& view, uint32_t chunk) {
  if (chunk / kChunksPerBlock >= view.mapped_blocks.load()) return {};
  step();
  const uint64_t word =
      __atomic_load_n(reinterpret_cast<const uint64_t*>(record_at(*view.channel, chunk)), __ATOMIC_RELAXED);
  const auto header = __builtin_bit_cast(RecordHeader, word);
  if (chunk * kChunkBytes % kBlockBytes + header.length > kMaxRecordBytes) [[unlikely]]
    return {};
  return header;
}

// Calls `visit(chunk, length, used)` for each record that has `used` of a ring's last `count` bytes, from the
// newest on. False if the chain does not hold them.
template <typename Visit>
bool for_each_last_record(const View& view, Tail tail, uint32_t count, Visit&& visit) {
  for (uint32_t chunk = tail.newest(), records = 0; count > 0; ++records) {
    const RecordHeader header = checked_header(view, chunk);
    if (header.length == 0 || records == kChunks) return false;
    const uint32_t used = std::min<uint32_t>(header.length, count);
    visit(std::exchange(chunk, header.previous), header.length, used);
    count -= used;
  }
  return true;
}

// For a ring that nobody is writing, reading or recalling. It leaves the ring empty, and not frozen.
inline void free_unread(const View& view, Ring& ring) {
  const Tail tail{ring.tail.load()};
  const uint32_t count = distance(ring.consumed.exchange(tail.written()), tail.written());
  for_each_last_record(view, tail, count, [&](uint32_t chunk, uint32_t length, uint32_t /*used*/) {
    give_back(*view.channel, {chunk, chunks_for(length)});
  });
}

// Both lines at once, before the header gives the length.
inline void prefetch_record(Channel& channel, uint32_t chunk) {
  __builtin_prefetch(record_at(channel, chunk));
  __builtin_prefetch(record_at(channel, chunk) + 64);
}

// One thread at a time.
class Reader {
 public:
  Reader() = default;
  Reader(View& view, Ring& ring) : view_(&view), ring_(&ring) {}

  [[nodiscard]] View& view() const { return *view_; }
  [[nodiscard]] Ring& ring() const { return *ring_; }

  // Takes note of new records. False if the ring holds nonsense.
  [[nodiscard]] bool collect() {
    const uint32_t consumed = ring_->consumed.load() & kPositionMask;
    const Tail tail{ring_->tail.load()};
    if (tail.written() != collected_ && !chain(tail)) return false;
    // Readiness is judged by the shared position, and a forged one would keep the socket readable for ever.
    return consumed == consumed_;
  }

  // Collected, and not yet read.
  [[nodiscard]] uint32_t unread() const { return distance(consumed_, collected_); }
  [[nodiscard]] uint32_t consumed() const { return consumed_; }
  [[nodiscard]] uint32_t collected() const { return collected_; }

  // Passes up to `limit` collected bytes to `take(bytes, count)`, which returns how many it took. Stops when
  // that is fewer than offered. Returns the total, kOvertaken or kNonsense.
  template <typename Take>
  long read(size_t limit, bool peek, Take&& take) {
    const auto wanted = static_cast<uint32_t>(std::min<size_t>(limit, unread()));
    uint32_t done = 0;
    for (Place at = head_; done < wanted;) {
      const uint32_t offered = std::min<uint32_t>(at.length - at.offset, wanted - done);
      const uint32_t taken =
          take(record_at(*view_->channel, at.chunk) + sizeof(RecordHeader) + at.offset, offered);
      done += taken;
      if (taken < offered || done == wanted) break;
      at = after(at);
      if (at.length == 0) return kNonsense;
    }
    if (peek || done == 0) return ring_->consumed.load() == consumed_ ? done : kOvertaken;
    if (!ring_->consumed.replace(consumed_, (consumed_ + done) & kPositionMask)) return kOvertaken;
    return pass(done) ? done : kNonsense;
  }

  // Collects and reads in one go, if just one record is unread and it has at most `limit` bytes. `tail` must
  // show some. That is most reads. `take(bytes, count)` returns false if it could not. Returns the count, or
  // 0 if it has read nothing.
  template <typename Take>
  uint32_t read_only_record(Tail tail, size_t limit, Take&& take) {
    const uint32_t length = distance(consumed_, tail.written());
    const uint32_t chunk = tail.newest();
    Channel& channel = *view_->channel;
    if (length > limit || collected_ != consumed_ || checked_header(*view_, chunk).length != length) return 0;
    if (!take(record_at(channel, chunk) + sizeof(RecordHeader), length) ||
        !ring_->consumed.replace(consumed_, tail.written())) {
      return 0;
    }
    collected_ = consumed_ = tail.written();
    give_back(channel, {chunk, chunks_for(length)});
    return length;
  }

  // For a frozen ring whose run is over, and whose bytes have come over TCP.
  void skip_recalled() {
    collected_ = consumed_ = Tail{ring_->tail.load()}.written();
    free_unread(*view_, *ring_);
  }

  // For a frozen ring whose connection has failed, after `sent` of the collected bytes had come over TCP. The
  // rest are then read here. False for nonsense.
  [[nodiscard]] bool thaw(uint32_t sent) {
    if (sent > unread() || (sent > 0 && !pass(sent))) return false;
    ring_->consumed.store(consumed_);
    return true;
  }

  // `taken` is all that this end has taken from TCP; no kernel read may be under way.
  void arm(uint32_t taken, LastBytes last = {}) {
    uint64_t word = ring_->tail.load();
    if ((word & (Tail::kArmed | Tail::kSealed)) != 0) return;
    ring_->tcp_taken.store(taken);
    const uint64_t spare = Tail{word}.written() == consumed_ ? LastBytes::kMask : 0;
    // Only a seal can intervene, unless the peer breaks the protocol.
    for (int tries = 0; tries < 3; ++tries) {
      const uint64_t run = (word + (uint64_t{1} << Tail::kRunShift)) & Tail::kRunMask;
      const uint64_t kept = word & ~(Tail::kRunMask | spare);
      if (ring_->tail.compare_exchange(word, kept | run | (last.in_tail() & spare) | Tail::kArmed)) return;
    }
  }

  // The same for a ring that is not armed, and is to stay so. The writer only learns how far the reader is.
  void report(uint32_t taken) { ring_->tcp_taken.store(taken); }

  // True if no record can follow those collected, so that the kernel's queue comes next. Otherwise collect
  // again.
  [[nodiscard]] bool disarm() {
    uint64_t word = ring_->tail.load();
    if (Tail{word}.written() != collected_) return false;
    return !Tail{word}.open() || ring_->tail.compare_exchange(word, word & ~Tail::kArmed);
  }

  // True if the writer has nothing on TCP, and will give notice before it has.
  [[nodiscard]] bool tcp_is_quiet(uint32_t taken) const {
    return tcp_is_quiet(Tail{ring_->tail.load()}, taken);
  }
  [[nodiscard]] bool tcp_is_quiet(Tail tail, uint32_t taken) const {
    return tail.open() && taken + 1 != 0 && ring_->tcp_sent.load() == taken + 1;
  }

 private:
  // A byte in a record, with the record's length as it was checked. That is 0 for nonsense.
  struct Place {
    uint16_t chunk = 0;
    uint16_t length = 0;
    uint16_t offset = 0;
  };

  [[nodiscard]] uint16_t* next_of(uint32_t chunk) const {
    step();
    return &reinterpret_cast<RecordHeader*>(record_at(*view_->channel, chunk))->next;
  }

  [[nodiscard]] Place after(Place at) const {
    const uint16_t next = __atomic_load_n(next_of(at.chunk), __ATOMIC_RELAXED);
    return {next, checked_header(*view_, next).length, 0};
  }

  // Walks back from the newest record to the first that has not been collected.
  bool chain(Tail tail) {
    uint32_t missing = distance(collected_, tail.written());
    if (missing > sizeof(Channel::pool) - unread()) return false;
    uint32_t chunk = tail.newest();
    RecordHeader header = checked_header(*view_, chunk);
    for (uint32_t records = 1; header.length != missing; ++records) {
      if (header.length == 0 || header.length > missing || records == kChunks) return false;
      missing -= header.length;
      const uint32_t later = std::exchange(chunk, header.previous);
      header = checked_header(*view_, chunk);
      if (header.length != 0)
        __atomic_store_n(next_of(chunk), static_cast<uint16_t>(later), __ATOMIC_RELAXED);
    }
    if (unread() == 0) {
      head_ = {static_cast<uint16_t>(chunk), header.length, 0};
    } else {
      __atomic_store_n(next_of(newest_), static_cast<uint16_t>(chunk), __ATOMIC_RELAXED);
    }
    newest_ = static_cast<uint16_t>(tail.newest());
    collected_ = tail.written();
    return true;
  }

  // Moves past `count` collected bytes, and frees each record that ends among them. False for nonsense.
  bool pass(uint32_t count) {
    consumed_ = (consumed_ + count) & kPositionMask;
    for (count += head_.offset; count >= head_.length;) {
      const Place finished = head_;
      count -= finished.length;
      const bool is_last = count == 0 && unread() == 0;
      if (!is_last) head_ = after(finished);
      give_back(*view_->channel, {finished.chunk, chunks_for(finished.length)});
      if (is_last) return true;
      if (head_.length == 0) {
        consumed_ = collected_;
        return false;
      }
    }
    head_.offset = static_cast<uint16_t>(count);
    return true;
  }

  View* view_ = nullptr;
  Ring* ring_ = nullptr;
  Place head_;              // the next byte to read, if there is one
  uint16_t newest_ = 0;     // the first chunk of the last record collected
  uint32_t collected_ = 0;  // the position after that record
  uint32_t consumed_ = 0;   // the position of `head_`
};

}  // namespace nearwire::channel
