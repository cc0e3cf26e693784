// Copying the unread bytes out of a sealed ring with no private state, while its Reader may be in use.
//
// The owner frees a record once `Ring::consumed` has passed it. So whatever was walked or copied while that
// word stood still is good, and anything else is thrown away.
#pragma once

#include "protocol/channel/reader.hpp"

namespace nearwire::channel {

// Fixes a sealed ring's position for good. Every later read gets kOvertaken, and `copy_frozen`
// gets the bytes that were unread.
inline void freeze(Ring& ring) {
  ring.consumed.fetch_or(Ring::kFrozen);
}

inline bool is_frozen(const Ring& ring) {
  return (ring.consumed.load() & Ring::kFrozen) != 0;
}

// For the writer of a sealed ring, who must then send the byte over TCP. False if the ring has been read, or
// if the reader answers for its bytes. `byte` is set before it is taken.
inline bool take_last_byte(const View& view, Ring& ring, Tenancy& reader, unsigned char& byte) {
  constexpr int kTries = 8;  // honest parties set a few bits, once each
  constexpr uint32_t kTooLate = Tenancy::kAnswersForUnread | Tenancy::kLeft | Tenancy::kLastByteIsTaken;
  freeze(ring);
  const uint32_t chunk = Tail{ring.tail.load()}.newest();
  const uint32_t length = has_unread(ring) ? checked_header(view, chunk).length : 0;
  if (length == 0) return false;
  byte = record_at(*view.channel, chunk)[sizeof(RecordHeader) + length - 1];
  uint32_t state = reader.state.load();
  for (int tries = 0; tries < kTries && has_unread(ring) && (state & kTooLate) == 0; ++tries) {
    if (reader.state.compare_exchange(state, state | Tenancy::kLastByteIsTaken)) return true;
  }
  return false;
}

// How many of a frozen ring's bytes are its reader's. That is final once `tenancy` has kAnswersForUnread.
inline uint32_t left_to_reader(const Ring& ring, uint32_t tenancy) {
  const uint32_t unread = unread_in(ring);
  return unread > 0 && (tenancy & Tenancy::kLastByteIsTaken) != 0 ? unread - 1 : unread;
}

// The oldest few of the records that hold a ring's last bytes. They are chained from the newest, so finding
// them takes a walk over all the rest.
class OldestRecords {
 public:
  // False if the chain does not hold `count` bytes.
  [[nodiscard]] bool find(const View& view, Tail tail, uint32_t count) {
    found_ = 0;
    for (uint32_t chunk = tail.newest(); count > 0;) {
      const RecordHeader header = checked_header(view, chunk);
      if (header.length == 0 || found_ == kChunks) return false;
      const auto used = static_cast<uint16_t>(std::min<uint32_t>(header.length, count));
      pieces_[found_++ % kMost] = {static_cast<uint16_t>(chunk), static_cast<uint16_t>(header.length - used),
                                   used};
      count -= used;
      chunk = header.previous;
    }
    return true;
  }

  // Passes up to `limit` of their bytes to `take`, and adds those that it took to `done`. False if it took
  // fewer than it was offered.
  template <typename Take>
  bool give(const View& view, uint32_t limit, uint32_t& done, Take& take) const {
    for (uint32_t index = 0; index < std::min(found_, kMost) && limit > 0; ++index) {
      const Piece piece = pieces_[(found_ - 1 - index) % kMost];
      const uint32_t offered = std::min<uint32_t>(piece.length, limit);
      const uint32_t taken =
          take(record_at(*view.channel, piece.chunk) + sizeof(RecordHeader) + piece.offset, offered);
      done += taken;
      limit -= taken;
      if (taken < offered) return false;
    }
    return true;
  }

 private:
  static constexpr uint32_t kMost = 256;

  struct Piece {
    uint16_t chunk;
    uint16_t offset;
    uint16_t length;
  };

  Piece pieces_[kMost];
  uint32_t found_ = 0;
};

// As a peek by Reader::read.
template <typename Take>
long copy_frozen(const View& view, Ring& ring, size_t limit, Take&& take) {
  const uint32_t consumed = ring.consumed.load();
  const Tail tail{ring.tail.load()};
  const uint32_t unread = distance(consumed, tail.written());
  const auto wanted = static_cast<uint32_t>(std::min<size_t>(limit, unread));
  bool believed = unread <= sizeof(Channel::pool);
  uint32_t done = 0;
  for (OldestRecords records; believed && done < wanted;) {
    believed = records.find(view, tail, unread - done);
    // A record that has been freed may hold another connection's bytes by now.
    if (ring.consumed.load() != consumed) return kOvertaken;
    if (believed && !records.give(view, wanted - done, done, take)) break;
  }
  if (!believed) return kNonsense;
  return ring.consumed.load() == consumed ? done : kOvertaken;
}

}  // namespace nearwire::channel
