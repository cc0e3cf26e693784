#include "guest/socket/pace.hpp"

#include <algorithm>
#include <utility>

#include "guest/link/home.hpp"
#include "guest/link/mailbox.hpp"
#include "guest/link/spin.hpp"
#include "guest/socket/room.hpp"
#include "guest/sys/spare_stack.hpp"

namespace nearwire::guest {
namespace {

// Each byte on a ring earns a nanosecond. A yield to another thread only delays the call. One that finds
// nobody else to run also burns CPU time, so it costs more: a ring saves about a quarter of that nanosecond.
constexpr int64_t kMostCredit = 2 * kMillisecond;
constexpr int64_t kCostOfSpinning = 4;
// A reader that has taken nothing for this long is not about to. It is enough to wake an idle core.
constexpr int64_t kLongestIdleSpin = 100 * kMicrosecond;
// A timer that ends before the kernel's next tick costs more to set than the sleep does.
constexpr int64_t kLongestSleep = 4 * kMillisecond;
// An event loop that writes until EAGAIN would never get it from a fast reader, and its other clients would
// starve. So it spills once its turn has lasted so many of StreamAccount's epochs.
constexpr uint8_t kLongestTurn = 12;

// False if such sleeps are barred for now, because readers have not been ending them.
bool sleep_for_room(Socket& socket, Thread& thread, int64_t now) {
  Backoff& backoff = thread.waits.sleeps_for_room;
  if (!backoff.allows(now)) return false;
  Atomic<uint32_t>& consumed = socket.out.ring.ring().consumed;
  const uint32_t seen = consumed.load();
  if (socket.out.ring.unread() < 2 * kBulkBytes) return false;
  Atomic<uint8_t>& awaits_room = own_end(socket).awaits_room;
  awaits_room.store(1);
  const long result = sys(SYS_futex, &consumed, FUTEX_WAIT, seen, TimeLimit(kLongestSleep).argument());
  awaits_room.store(0);
  backoff.record(result != -ETIMEDOUT, rough_now());
  return true;
}

// Go, whose short path has a stack of ours, preempts such a writer by itself.
bool keeps_clients_waiting(const Thread& thread) {
  return thread.waits.held.epochs_of_bulk == kLongestTurn && thread.short_path_stack == nullptr;
}

int64_t thread_cpu_time() {
  timespec time{};
  sys(SYS_clock_gettime, CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

void review_stream(Thread& thread, int64_t now) {
  WaitState& own = thread.waits;
  const bool had_seat = own.stream.wants_seat() && own.home.is_seated;
  const bool wants_seat = own.stream.review(now, thread_cpu_time, own.home.is_seated);
  if (wants_seat) own.seat.note_use(now);
  if (wants_seat != had_seat) wants_seat ? take_seat(thread, own.stream.seat_number()) : leave_seat(thread);
  if (own.held.epochs_of_bulk < kLongestTurn) ++own.held.epochs_of_bulk;
  if (!own.stream.is_streaming(now)) return;
  // A writer may never wait, and the agent ends the seats of a process that it does not hear from.
  own.home.turn_began_at = static_cast<int64_t>(ticks_now());
  review_home(thread, 0);
}

}  // namespace

void note_bulk(Socket& socket, size_t count, Thread& thread) {
  if (socket.mapping->joins_two_kernels || thread.in_vfork) return;
  StreamAccount& stream = thread.waits.stream;
  stream.count(socket.mapping->id, socket.slot_index, static_cast<int64_t>(count));
  if (const int64_t now = rough_time_of(ticks_now()); stream.is_due(now))
    on_spare_stack(thread, [&] { review_stream(thread, now); });
}

void note_bulk_read(Socket& socket, size_t count, Thread& thread) {
  Atomic<uint8_t>& awaits_room = peers_end(socket).awaits_room;
  if (socket.in.ring.unread() <= kRingBytes / 4 && awaits_room.load() != 0) {
    awaits_room.store(0);
    sys(SYS_futex, &socket.in.ring.ring().consumed, FUTEX_WAKE, 1);
  }
  note_bulk(socket, count, thread);
}

bool await_reader(Socket& socket, bool may_spin, bool may_block) {
  Flow& flow = socket.flow;
  const uint64_t earned = socket.out.ring_bytes - std::exchange(flow.credited_bytes, socket.out.ring_bytes);
  flow.credit = std::min(flow.credit + static_cast<int64_t>(earned), kMostCredit);
  Thread& thread = front::this_thread();
  if (thread.owes_wakes) flush_wakes(thread);
  if (!may_block && keeps_clients_waiting(thread)) return false;
  const uint32_t before = socket.out.ring.unread();
  // An event loop's other clients wait meanwhile, so it sleeps only for a reader that it could spin for.
  if (const int64_t now = rough_now(); (may_block || flow.credit > kMostCredit / 2) &&
                                       thread.waits.stream.is_streaming(now) &&
                                       sleep_for_room(socket, thread, now)) {
    if (!may_block) flow.credit = std::max<int64_t>(flow.credit - (rough_now() - now) * kCostOfSpinning, 0);
    return socket.out.ring.unread() < before;
  }
  uint32_t unread = before;
  int64_t spun = 0;
  // With room for several records, the two ends keep off each other's cache lines.
  for (int64_t now = rough_now(); unread > before / 4 * 3 && flow.credit > 0 && give_way();) {
    const int64_t began = std::exchange(now, rough_now());
    const bool was_alone = now - began < kEmptyYield;
    if (was_alone) spun += now - began;
    flow.credit = std::max<int64_t>(flow.credit - (now - began) * (was_alone ? kCostOfSpinning : 1), 0);
    unread = socket.out.ring.unread();
    if (was_alone && (!may_spin || (unread == before && spun > kLongestIdleSpin))) break;
  }
  if (spun != 0) totals().spin_nanoseconds.fetch_add(spun);
  return unread < before;
}

}  // namespace nearwire::guest
