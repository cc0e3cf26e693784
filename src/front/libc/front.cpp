// What the guest needs from libc, and the library's start.
#include <dlfcn.h>

#include "front/common/audit.hpp"
#include "front/libc/hook.hpp"

extern "C" {
// glibc runs these handlers as a cancelled thread unwinds, with no help from the frames in between.
void _pthread_cleanup_push(_pthread_cleanup_buffer* buffer, void (*routine)(void*), void* argument);
void _pthread_cleanup_pop(_pthread_cleanup_buffer* buffer, int execute);

[[gnu::visibility("hidden")]] extern nearwire::preload::Next __start_nearwire_next[], __stop_nearwire_next[];
}

namespace nearwire {
namespace {

[[gnu::tls_model("initial-exec")]] constinit thread_local guest::Thread thread{};

[[gnu::constructor]] void start(int /*count*/, char** /*arguments*/, char** environment) {
  for (preload::Next* next = __start_nearwire_next; next != __stop_nearwire_next; ++next) next->get();
  channel::single_threaded = &__libc_single_threaded;
  preload::watch_forks();
  guest::start(environment);
}

}  // namespace

// Returns the dlsym that the hook in tail_hooks.S hides.
extern "C" void* nearwire_before_dlsym() {
  static void* hidden = nullptr;
  if (hidden == nullptr) hidden = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
  raw::audit_new_code();
  return hidden;
}

void* preload::Next::look_up() {
  address = dlsym(RTLD_NEXT, name);
  return address;
}

guest::Thread& guest::front::this_thread() {
  return thread;
}

// glibc keeps two signals for cancellation and set*id, and their handlers do no I/O.
bool guest::front::libc_owns_signal(int signal) {
  return signal == __SIGRTMIN || signal == __SIGRTMIN + 1;
}

void guest::front::run_handler(Handler handler, int signal, siginfo_t* info, void* context) {
  handler(signal, info, context);
}

void guest::front::audit_program() {
  raw::audit_program();
}

long guest::front::block(const Call& call) {
  if (__libc_single_threaded != 0) return interruptible(call);
  _pthread_cleanup_buffer cleanup;
  _pthread_cleanup_push(
      &cleanup, [](void* /*unused*/) { abandon_call(); }, nullptr);
  int type = 0;
  pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS,
                        &type);  // NOLINT(cert-pos47-c): as libc does around a system call
  const long result = interruptible(call);
  pthread_setcanceltype(type, &type);
  _pthread_cleanup_pop(&cleanup, 0);
  return result;
}

}  // namespace nearwire
