#include "guest/process/listening.hpp"

#include <optional>

#include "guest/link/session.hpp"
#include "guest/process/opening.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/offers.hpp"

namespace nearwire::guest {
namespace {

constexpr int64_t kFirstSleep = 10 * kMillisecond;
constexpr int64_t kNoticeInterval = kSecond;

// Under process_lock. It saves a search of the threads, and may be too high after a fork.
uint32_t dislodgers;

bool waits_for_ever(Socket& listener) {
  if (listener.holders.may_be_shared()) {
    const InBothTurns turns(listener);
    load_read_options(listener);
  }
  return !listener.in.nonblocking && listener.options.receive_timeout == Deadline::kNever;
}

// The C library may have sent the same signal, as for setuid, and that one stays held.
void forget_dislodging(Thread& thread) {
  constexpr uint64_t kSignal = signal_bit(Evicting::kSignal);
  if ((thread.held & Evicting::kHeld) != Evicting::kHeld) return;
  __atomic_fetch_and(&thread.held, ~Evicting::kHeld, __ATOMIC_SEQ_CST);
  __atomic_fetch_or(&thread.held, thread.signals.to_unblock & kSignal, __ATOMIC_SEQ_CST);
}

bool has_handler(int signal) {
  long action[4] = {};  // the handler comes first
  sys(SYS_rt_sigaction, signal, nullptr, action, sizeof(uint64_t));
  return action[0] != word(SIG_DFL) && action[0] != word(SIG_IGN);
}

// With process_lock. Threads that kept coming back to such a number would never leave it free.
bool is_being_cleared(int descriptor) {
  for (Thread* thread = dislodgers > 0 ? newest_thread() : nullptr; thread != nullptr;
       thread = thread->older) {
    if (thread->is_taken && thread->waits.is_dislodging && thread->waits.dislodges_from == descriptor)
      return true;
  }
  return false;
}

// Another thread may close the listener once the call has waited, and the next listener may get its number. A
// turn would prevent that, but the call may sleep. So it is made on a private copy, or else on a number that
// is closed only once the thread has been dislodged. Closing a copy would drop the program's locks.
long accept_on_steady_number(Socket& listener, Call call, bool may_copy) {
  Thread& thread = front::this_thread();
  bool has_copy = false;
  {
    const Locked locked(process_lock);
    if (!end_claim() && may_copy && !listener.has(Fact::kHasProgramsLocks)) {
      if (listener.acceptors == 0) listener.acceptors_copy = private_copy(listener.descriptor);
      has_copy = listener.acceptors_copy >= 0 && !is_being_cleared(listener.acceptors_copy) &&
                 !(may_be_near_limit() && has_program_reached_headroom());
      if (!has_copy && listener.acceptors == 0) close_private(listener.acceptors_copy);
    }
    if (has_copy) ++listener.acceptors;
    call.arg[0] = thread.waits.accepts_on = has_copy ? listener.acceptors_copy : listener.descriptor;
    thread.waits.is_accepting = !is_being_cleared(thread.waits.accepts_on);
  }
  if (!thread.waits.is_accepting) return nap(kMillisecond), kRestart;
  const long result = front::block(call);
  const Locked locked(process_lock);
  if (has_copy && --listener.acceptors == 0) close_private(listener.acceptors_copy);
  thread.waits.is_accepting = false;
  if (process_barrier() != wire::Reason::kSeccomp) forget_dislodging(thread);
  if (result == kRestart && !signal_is_held()) claim_number_again(has_copy && has_program_reached_headroom());
  return result;
}

// kRestart with no signal held if the thread has been dislodged.
long accept_after_wait(Socket& listener, Call call) {
  if (*channel::single_threaded != 0) return make_descriptors(call, front::block);
  if (const long result = accept_on_steady_number(listener, call, true); result != -EMFILE) return result;
  call.arg[0] = word(&listener);
  return make_descriptors(call, [](const Call& again) {
    return accept_on_steady_number(*pointer<Socket>(again.arg[0]), again, false);
  });
}

}  // namespace

long listen_on(Socket& socket, const Call& call) {
  const long result = make(call);
  if (result != 0) return result;
  load_read_options(socket);
  const Locked process(process_lock);
  advance(socket, Event::kOfferEnds);
  advance(socket, Event::kListen);
  return result;
}

long accept_attentively(Socket& listener, const Call& call) {
  if (!waits_for_ever(listener)) return accept_socket(call);
  const int given = static_cast<int>(call.arg[0]);
  const OnExit ended([] {
    if (!front::this_thread().waits.claims_number) return;
    const Locked locked(process_lock);
    end_claim();
  });
  const auto has_number = [] {
    return *channel::single_threaded != 0 ? lowest_free_number() != -EMFILE : claim_number();
  };
  for (int64_t timeout = kFirstSleep; listener.descriptor >= 0; handle_agent_notices()) {
    const bool is_ready = sleep_in_kernel(descriptor_for(listener, given), POLLIN, timeout);
    if (signal_is_held()) return interrupted(Deadline(Deadline::kNever));
    // The kernel takes a number before it waits.
    if (!is_ready && may_have_channels() &&
        (std::exchange(timeout, kNoticeInterval) != kFirstSleep || has_number()))
      continue;
    const long result = accept_after_wait(listener, call);
    if (result != kRestart) return follow_accepted(result, descriptor_for(listener, given));
    if (signal_is_held()) return interrupted(Deadline(Deadline::kNever));
    timeout = kNoticeInterval;
  }
  return -EBADF;
}

// The thread cannot go on to another call before it has the signal, since it needs process_lock first.
bool dislodge_acceptors(int descriptor) {
  constexpr int64_t kNap = 100 * kMicrosecond;
  give_up_reserved_number(descriptor);
  const auto is_in_the_way = [descriptor](const Thread& thread) {
    return thread.is_taken && thread.waits.is_accepting && thread.waits.accepts_on == descriptor;
  };
  const auto for_each_in_the_way = [&](auto visit) {
    for (Thread* thread = newest_thread(); thread != nullptr; thread = thread->older) {
      if (is_in_the_way(*thread)) visit(*thread);
    }
  };
  bool is_any = false;
  for_each_in_the_way([&](Thread& /*thread*/) { is_any = true; });
  if (!is_any) return false;
  WaitState& own = front::this_thread().waits;
  if (!std::exchange(own.is_dislodging, true)) ++dislodgers;
  own.dislodges_from = descriptor;
  // In the end that drops the signal wherever it is pending, and would drop the C library's too.
  std::optional<Evicting> evicting;
  if (!has_handler(Evicting::kSignal)) evicting.emplace();
  for_each_in_the_way([](Thread& thread) {
    if (thread.is_asleep && thread.held == 0) Evicting::disturb(thread);
  });
  int64_t patience = 10 * kMillisecond;
  for_each_in_the_way([&](const Thread& thread) {
    for (; thread.is_disturbed && patience > 0; patience -= kNap) nap(kNap);
  });
  if (!evicting) return true;
  evicting.reset();
  for_each_in_the_way([](Thread& thread) { thread.is_disturbed = false; });
  return true;
}

// A thread that is stopped, or that no signal reaches, keeps its copy.
void give_up_acceptors_copies(long lowest_free) {
  const OnExit dislodged(end_dislodging);
  const Locked locked(process_lock);
  for (const int64_t until = exact_now() + kSecond; const Socket& listener : sockets) {
    while (listener.acceptors != 0 && lowest_free + listener.acceptors < listener.acceptors_copy &&
           dislodge_acceptors(listener.acceptors_copy) && exact_now() < until) {
      process_lock.unlock();
      nap(kMillisecond);
      process_lock.lock();
    }
  }
}

void end_dislodging() {
  WaitState& own = front::this_thread().waits;
  if (!own.is_dislodging) return;
  const Locked locked(process_lock);
  own.is_dislodging = false;
  --dislodgers;
}

}  // namespace nearwire::guest
