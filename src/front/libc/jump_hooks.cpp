// Jumps, which save and change the signal mask inside libc. The hooks of those that save are in tail_hooks.S.
#include <ucontext.h>

#include <csetjmp>

#include "front/libc/hook.hpp"

namespace {

namespace guest = nearwire::guest;

void before_jump_to(const __jmp_buf_tag* target) {
  if (target->__mask_was_saved != 0) guest::before_mask_change(SIG_SETMASK, &target->__saved_mask);
}

}  // namespace

NEARWIRE_HOOK(void, siglongjmp, (sigjmp_buf target, int value)) {
  before_jump_to(target);
  NEARWIRE_NEXT(siglongjmp)(target, value);
}

NEARWIRE_HOOK(void, __longjmp_chk, (sigjmp_buf target, int value)) {
  before_jump_to(target);
  NEARWIRE_NEXT(__longjmp_chk)(target, value);
}

NEARWIRE_HOOK(int, setcontext, (const ucontext_t* target)) {
  guest::before_mask_change(SIG_SETMASK, &target->uc_sigmask);
  return NEARWIRE_NEXT(setcontext)(target);
}

NEARWIRE_ALIAS(longjmp, siglongjmp);
NEARWIRE_ALIAS(_longjmp, siglongjmp);

extern "C" void* nearwire_before___sigsetjmp(sigjmp_buf /*saved*/, int saves_mask) {
  if (saves_mask != 0) guest::before_mask_is_inherited();
  return NEARWIRE_NEXT_ADDRESS("__sigsetjmp");
}

extern "C" void* nearwire_before_getcontext() {
  guest::before_mask_is_inherited();
  return NEARWIRE_NEXT_ADDRESS("getcontext");
}

extern "C" void* nearwire_before_swapcontext(ucontext_t* /*saved*/, const ucontext_t* target) {
  guest::before_mask_change(SIG_SETMASK, &target->uc_sigmask);
  return NEARWIRE_NEXT_ADDRESS("swapcontext");
}
