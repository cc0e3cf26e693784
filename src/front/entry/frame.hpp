// What entry.inc keeps on the stack during a call.
#pragma once

#include <cstddef>

#include "front/entry/layout.h"
#include "front/rewriter/stubs.hpp"
#include "guest/guest.hpp"
#include "guest/sys/signals.hpp"
#include "guest/sys/table.hpp"

namespace nearwire::front {

// Not a result: go on at the Frame's destination, with the call still to be made.
inline constexpr long kElsewhere = -514;

struct Frame {
  guest::Call call;  // as the program made it. The entry restores its registers from here
  union {
    long direct_result;          // after a direct call
    const uint8_t* destination;  // with kElsewhere
  };
  // These two form a frame for profilers that follow rbp.
  long rbp;
  const uint8_t* call_site;  // the `syscall`. While signals are being delivered, where the thread will go on
  uint8_t red_zone[RED_ZONE];  // the program's
};

// The stub for unseen calls, in entry.inc: its start, where it goes to its entry, and its `syscall`.
extern "C" [[gnu::visibility("hidden")]] const uint8_t nearwire_unseen[], nearwire_unseen_enter[],
    nearwire_unseen_call[];
// Around the `syscall` of an epoll wait's direct path.
extern "C" [[gnu::visibility("hidden")]] const uint8_t nearwire_direct_wait[], nearwire_direct_wait_end[];

using guest::Thread;

static_assert(offsetof(Frame, destination) == FRAME_SPARE && offsetof(Frame, rbp) == FRAME_RBP &&
              offsetof(Frame, call_site) == FRAME_CALL_SITE && sizeof(Frame) == FRAME_SIZE);
static_assert(offsetof(Thread, note.descriptor) == THREAD_NOTE && offsetof(Thread, note.use) == THREAD_USE &&
              offsetof(Thread, owes_wakes) == THREAD_OWES_WAKES &&
              offsetof(Thread, in_vfork) == THREAD_IN_VFORK &&
              offsetof(Thread, is_taken) == THREAD_IS_TAKEN && offsetof(Thread, held) == THREAD_HELD &&
              offsetof(Thread, self) == THREAD_SELF && offsetof(Thread, spare_stack) == THREAD_SPARE_STACK &&
              offsetof(Thread, short_path_stack) == THREAD_SHORT_PATH_STACK &&
              offsetof(Thread, tcp_bytes_at) == THREAD_TCP_BYTES_AT &&
              offsetof(Thread, direct_wait_began) == THREAD_DIRECT_WAIT_BEGAN &&
              offsetof(Thread, direct_wait_array) == THREAD_DIRECT_WAIT_ARRAY &&
              offsetof(Thread, direct_wait_room) == THREAD_DIRECT_WAIT_ROOM);
static_assert(offsetof(Thread, note.is_in_entry) == THREAD_IS_IN_ENTRY &&
              sizeof(guest::Note) == sizeof(long));
static_assert(offsetof(Thread, alternate_stack) == THREAD_ALTERNATE_STACK &&
              offsetof(Thread, alternate_size) == THREAD_ALTERNATE_SIZE &&
              guest::Evicting::kHeld == HELD_BY_EVICTION);
static_assert(guest::Note::kNone == NOTE_NONE && guest::Note::kNoDescriptor == NOTE_NO_DESCRIPTOR &&
              guest::Use::kReads == guest::Use{USE_READS} && guest::Use::kWrites == guest::Use{USE_WRITES} &&
              guest::Use::kWaits == guest::Use{USE_WAITS});
static_assert(offsetof(guest::DescriptorTable, words) == TABLE_WORDS &&
              offsetof(guest::DescriptorTable, size) == TABLE_SIZE &&
              guest::Path::kDirect == guest::Path{PATH_DIRECT} && guest::Word::kPathBits == PATH_BITS &&
              guest::Word::kUncounted == WORD_UNCOUNTED && offsetof(guest::File, direct_calls_left) == 0 &&
              offsetof(wire::Mailbox, notices) == MAILBOX_NOTICES);
static_assert(guest::kRestart == OUTCOME_RESTART && guest::kPass == OUTCOME_PASS &&
              kElsewhere == OUTCOME_ELSEWHERE && guest::kSlowPath == OUTCOME_SLOW_PATH);

}  // namespace nearwire::front
