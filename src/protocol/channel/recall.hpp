// The recall, by which a run on a ring ends. tests/model/recall.pml is a model of this.
//
// A writer's socket sends no byte and no FIN while its ring has unread bytes. They are frozen and sent again
// over TCP first, by the writer's guest or by the agent. During a run the socket resets on close, so a death
// sends no FIN either. Whoever reads the kernel's socket therefore gets the next bytes, waits or fails, and
// need know nothing of rings.
//
// A run begins only when TCP is empty, and a ring holds no more than its socket's send buffer takes. The
// kernel's count of bytes tells how far a recall has come, so whoever takes one over needs no notes.
//
// A frozen ring's reader frees its records once the run is over and its own kernel has their bytes. If its
// socket closes before that, it reads the rest in place. The last end to leave the slot frees what remains.
#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <optional>
#include <span>

#include "protocol/channel/reader.hpp"

namespace nearwire::channel {

// From then on every read of the ring gets kOvertaken.
inline void freeze(Ring& ring) {
  ring.consumed.fetch_or(Ring::kFrozen);
}

// For the writer, who then sets reset-on-close. False if the reader has yet to pass the last recall's bytes,
// or the ring has been sealed.
inline bool begin_run(const Ring& ring, End& writer, uint32_t given) {
  const RunWord found{writer.run_word.load()};
  if (found.run() != Run::kNone || is_frozen(ring) || has_unread(ring) || Tail{ring.tail.load()}.sealed())
    return false;
  writer.given.store(given);
  return writer.run_word.replace(found.word, found.then(Run::kRunning));
}

// For the agent, after it has sealed the ring. No run begins from then on, so an end with none needs no
// recall.
inline void bar_runs(End& writer) {
  const RunWord found{writer.run_word.load()};
  if (found.run() == Run::kNone) writer.run_word.replace(found.word, found.then(Run::kNone));
}

// The oldest few of the records that hold a ring's last bytes.
class OldestRecords {
 public:
  // False if the ring does not hold `count` bytes.
  [[nodiscard]] bool find(const View& view, Tail tail, uint32_t count) {
    found_ = 0;
    return for_each_last_record(view, tail, count, [&](uint32_t chunk, uint32_t length, uint32_t used) {
      pieces_[kMost - 1 - found_++ % kMost] = {
          record_at(*view.channel, chunk) + sizeof(RecordHeader) + length - used, used};
    });
  }

  // In order. They are chained from the newest, so the oldest have taken the places of the others.
  [[nodiscard]] std::span<iovec> pieces() { return std::span(pieces_).last((found_ - 1) % kMost + 1); }

 private:
  static constexpr uint32_t kMost = 128;

  iovec pieces_[kMost];
  uint32_t found_ = 0;
};

enum class Recall {
  kDone,    // the run is over
  kBusy,    // the other party is at work on it
  kNoRoom,  // the send buffer is full, and anybody may go on later
  kBroken,  // the run is over, and the socket has been reset, since its bytes could not be put in order
};

// The part of a recall that sends. `is_resumed` if some bytes may have been sent already.
template <typename Socket>
Recall send_again(const View& view, Ring& ring, const End& writer, bool is_resumed, Socket& socket) {
  const std::optional<uint32_t> given = socket.given();
  // A guest can still read the bytes of a socket that has failed, as it could those that TCP had delivered.
  if (!given) return Recall::kDone;
  uint32_t sent = *given - writer.given.load();
  if (sent != 0 && !is_resumed) return Recall::kBroken;  // somebody has written round the ring
  freeze(ring);
  const Tail tail{ring.tail.load()};
  const uint32_t unread = distance(ring.consumed.load(), tail.written());
  if (unread > sizeof(Channel::pool) || sent > unread) return Recall::kBroken;
  for (OldestRecords records; sent < unread;) {
    if (!records.find(view, tail, unread - sent)) return Recall::kBroken;
    const long count = socket.send(records.pieces());
    if (count == 0) return Recall::kNoRoom;
    if (count < 0) return socket.given() ? Recall::kBroken : Recall::kDone;
    sent += count;
  }
  socket.push();
  return Recall::kDone;
}

// Ends the run of `writer`. `party` is Run::kWriterRecalls for its guest, which has the sending turn, or
// Run::kAgentRecalls for the agent, which has sealed the ring and locked the socket. wire/recall.hpp has a
// `socket`.
template <typename Socket>
Recall recall(const View& view, Ring& ring, End& writer, Run party, Socket& socket) {
  const RunWord found{writer.run_word.load()};
  if (found.run() == Run::kNone) return Recall::kDone;
  const bool is_others = party == Run::kAgentRecalls
                             ? found.run() == Run::kWriterRecalls || found.run() == Run::kStranded
                             : found.run() == Run::kAgentRecalls && socket.is_locked_by_agent();
  if (is_others || !writer.run_word.replace(found.word, found.then(party))) return Recall::kBusy;
  const bool is_resumed = found.run() != Run::kRunning;
  Recall outcome = Recall::kDone;
  if (has_unread(ring)) {
    outcome = send_again(view, ring, writer, is_resumed, socket);
  } else if (!is_resumed && socket.has_sent_since(writer.given.load())) {
    outcome = Recall::kBroken;  // bytes that have been read may have overtaken those
  }
  if (outcome == Recall::kBroken) socket.reset();
  if (outcome != Recall::kNoRoom) socket.restore_linger();
  writer.set_run(outcome == Recall::kNoRoom ? Run::kPartlyRecalled : Run::kNone);
  return outcome;
}

}  // namespace nearwire::channel
