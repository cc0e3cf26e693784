#include "front/entry/layout.h"

// Under the loader, GS points to each thread's record. Neither libc nor Go uses that register, and FS is theirs.
.macro load_thread register
  mov %gs:THREAD_SELF, \register
.endm

// go_scheduler.cpp looks at these two on their way.
#define SHORT_WRITE nearwire_watch_short_write
#define SHORT_WAIT nearwire_watch_short_wait

#include "front/entry/entry.inc"

  .text
// The kernel starts the loader here.
function _start
  mov %rsp, %rdi
  mov %rsp, %rbx
  call nearwire_load
  mov %rbx, %rsp
  xor %edx, %edx  // no function for atexit
  xor %ebx, %ebx
  jmp *%rax
