// The library keeps a pointer to each thread's record in the thread's own storage.
.macro load_thread register
  mov nearwire_thread_offset(%rip), \register
  mov %fs:(\register), \register
.endm

#define SHORT_WRITE nearwire_try_short_write
#define SHORT_WAIT nearwire_try_short_wait

#include "front/entry/entry.inc"

  .text
// A trigger that may still matter jumps here, with its Trigger in r11. This leaves no frame, so the function that the trigger hides
// sees its true caller and arguments, whatever its type.
function nearwire_pull_trigger
  .cfi_startproc
  .irp register, rax, r9, r8, rcx, rdx, rsi, rdi
  push %\register
  .cfi_adjust_cfa_offset 8
  .endr
  mov %r11, %rdi
  mov %rsp, %rsi
  call nearwire_on_trigger
  mov %rax, %r11
  .irp register, rdi, rsi, rdx, rcx, r8, r9, rax
  pop %\register
  .cfi_adjust_cfa_offset -8
  .endr
  jmp *%r11
  .cfi_endproc
