// Setting signal handlers and masks.
#include <csignal>

#include "front/libc/hook.hpp"
#include "guest/sys/signals.hpp"

namespace {

using nearwire::guest::call_of;
using nearwire::guest::dispatch;
using nearwire::guest::SignalAction;
using nearwire::guest::sys;

constexpr size_t kMaskBytes = sizeof(SignalAction::mask);

// Lets libc's older calls work on the program's own action, and gives the guest whatever they leave.
template <typename Change>
auto through_libc(int signal, Change&& change) {
  SignalAction action{};
  const bool wrapped = nearwire::guest::signals_taken_over() &&
                       dispatch(call_of(SYS_rt_sigaction, signal, nullptr, &action, kMaskBytes)) == 0;
  if (wrapped) sys(SYS_rt_sigaction, signal, &action, nullptr, kMaskBytes);
  const auto result = change();
  if (wrapped && sys(SYS_rt_sigaction, signal, nullptr, &action, kMaskBytes) == 0) {
    dispatch(call_of(SYS_rt_sigaction, signal, &action, nullptr, kMaskBytes));
  }
  return result;
}

// For libc's older calls, which have forms of their own for a mask.
void before_any_mask_change() {
  constexpr uint64_t kAll = ~uint64_t{0};
  nearwire::guest::before_mask_change(SIG_BLOCK, &kAll);
}

}  // namespace

NEARWIRE_HOOK(int, sigaction, (int signal, const struct sigaction* wanted, struct sigaction* previous)) {
  if (signal == __SIGRTMIN || signal == __SIGRTMIN + 1)
    return NEARWIRE_NEXT(sigaction)(signal, wanted, previous);
  SignalAction action{};
  SignalAction old{};
  if (wanted != nullptr) {
    action = {reinterpret_cast<void*>(wanted->sa_handler),
              static_cast<uint32_t>(wanted->sa_flags) | SignalAction::kRestorer, nearwire_signal_return,
              wanted->sa_mask.__val[0]};
  }
  const int result = nearwire::preload::plain(
      call_of(SYS_rt_sigaction, signal, wanted != nullptr ? &action : nullptr, &old, kMaskBytes));
  if (result == 0 && previous != nullptr) {
    previous->sa_handler = reinterpret_cast<sighandler_t>(old.handler);
    previous->sa_mask = {{old.mask}};
    previous->sa_flags = static_cast<int>(old.flags);
    previous->sa_restorer = old.restorer;
  }
  return result;
}

NEARWIRE_HOOK(sighandler_t, signal, (int signal, sighandler_t handler)) {
  const auto next = NEARWIRE_NEXT(signal);
  return through_libc(signal, [&] { return next(signal, handler); });
}

NEARWIRE_HOOK(sighandler_t, sysv_signal, (int signal, sighandler_t handler)) {
  const auto next = NEARWIRE_NEXT(sysv_signal);
  return through_libc(signal, [&] { return next(signal, handler); });
}

NEARWIRE_HOOK(sighandler_t, sigset, (int signal, sighandler_t handler)) {
  const auto next = NEARWIRE_NEXT(sigset);
  before_any_mask_change();
  return through_libc(signal, [&] { return next(signal, handler); });
}

NEARWIRE_HOOK(int, siginterrupt, (int signal, int interrupts)) {
  const auto next = NEARWIRE_NEXT(siginterrupt);
  return through_libc(signal, [&] { return next(signal, interrupts); });
}

NEARWIRE_HOOK(int, sigprocmask, (int how, const sigset_t* signals, sigset_t* previous)) {
  nearwire::guest::before_mask_change(how, signals);
  return NEARWIRE_NEXT(sigprocmask)(how, signals, previous);
}

NEARWIRE_HOOK(int, pthread_sigmask, (int how, const sigset_t* signals, sigset_t* previous)) {
  nearwire::guest::before_mask_change(how, signals);
  return NEARWIRE_NEXT(pthread_sigmask)(how, signals, previous);
}

NEARWIRE_HOOK(int, sigblock, (int signals)) {
  before_any_mask_change();
  return NEARWIRE_NEXT(sigblock)(signals);
}

NEARWIRE_HOOK(int, sigsetmask, (int signals)) {
  before_any_mask_change();
  return NEARWIRE_NEXT(sigsetmask)(signals);
}

NEARWIRE_HOOK(int, sighold, (int signal)) {
  before_any_mask_change();
  return NEARWIRE_NEXT(sighold)(signal);
}

NEARWIRE_HOOK(int, sigrelse, (int signal)) {
  before_any_mask_change();
  return NEARWIRE_NEXT(sigrelse)(signal);
}

NEARWIRE_HOOK(int, pthread_create,
              (pthread_t * thread, const pthread_attr_t* attributes, void* (*start)(void*), void* argument)) {
  nearwire::guest::before_mask_is_inherited();
  return NEARWIRE_NEXT(pthread_create)(thread, attributes, start, argument);
}

NEARWIRE_HOOK(int, thrd_create, (pthread_t * thread, int (*start)(void*), void* argument)) {
  nearwire::guest::before_mask_is_inherited();
  return NEARWIRE_NEXT(thrd_create)(thread, start, argument);
}

NEARWIRE_ALIAS(__sigaction, sigaction);
NEARWIRE_ALIAS(bsd_signal, signal);
NEARWIRE_ALIAS(ssignal, signal);
NEARWIRE_ALIAS(__sysv_signal, sysv_signal);
