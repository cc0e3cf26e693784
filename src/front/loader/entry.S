#include "front/entry/layout.h"

// Under the loader, GS points to each thread's record. Neither libc nor Go uses that register, and FS is theirs.
.macro load_thread register
  mov %gs:THREAD_SELF, \register
.endm

// go_scheduler.cpp looks at these two on their way.
#define SHORT_WRITE nearwire_watch_short_write
#define SHORT_WAIT nearwire_watch_short_wait

#define PATH_ENTRY_ASIDE nearwire_enter_path_aside

#include "front/entry/entry.inc"

  .text
// It uses no thread's record, and a few words of the program's stack. Signals are the program's again by now.
function nearwire_enter_path_aside
  .cfi_startproc
  unwind_without_frame
  build_frame
  save rax, FRAME_RAX
  for_arguments save
  save rbp, FRAME_RBP
  mov %rsp, %rdi
  lea FRAME_RBP(%rsp), %rbp
  .cfi_def_cfa %rbp, FRAME_SIZE - FRAME_RBP
  .cfi_offset %rbp, FRAME_RBP - FRAME_SIZE
  and $-16, %rsp
  call nearwire_handle_aside
  lea -FRAME_RBP(%rbp), %rsp
  .cfi_def_cfa %rsp, FRAME_SIZE
  load rbp, FRAME_RBP
  unwind_through_frame
  for_arguments load
  load rcx, FRAME_CALL_SITE
  cmp $OUTCOME_PASS, %rax
  cmove FRAME_RAX(%rsp), %rax
  je 1f
  add $2, %rcx
1:
  lea FRAME_SIZE(%rsp), %rsp
  unwind_without_frame
  jmp *%rcx
  .cfi_endproc

// The kernel starts the loader here.
function _start
  mov %rsp, %rdi
  mov %rsp, %rbx
  call nearwire_load
  mov %rbx, %rsp
  xor %edx, %edx  // no function for atexit
  xor %ebx, %ebx
  jmp *%rax
