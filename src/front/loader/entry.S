// The ways into and out of the raw front end.
#include <asm/unistd.h>

#include "guest/sys/symbol.inc"
#include "front/loader/layout.h"

.macro function name
  .type \name, @function
  .p2align 4
  symbol \name
.endm

.macro for_registers move
  \move rax, FRAME_RAX
  \move rdi, FRAME_RDI
  \move rsi, FRAME_RSI
  \move rdx, FRAME_RDX
  \move r10, FRAME_R10
  \move r8, FRAME_R8
  \move r9, FRAME_R9
  \move rbx, FRAME_RBX
  \move rbp, FRAME_RBP
  \move r12, FRAME_R12
  \move r13, FRAME_R13
  \move r14, FRAME_R14
  \move r15, FRAME_R15
  \move rcx, FRAME_RESUME
.endm

.macro save register, offset
  mov %\register, \offset(%rsp)
.endm

.macro load register, offset
  mov \offset(%rsp), %\register
.endm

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

// A stub jumps here in place of a `syscall`, with the address of its own `syscall` in rcx. Only rcx and r11
// are free, and there may be no stack at all. signals.cpp tells from the symbols how far a thread has got.
function nearwire_enter
  cmp $__NR_exit, %eax
  je .Lexit
  cmp $SYSTEM_CALLS, %eax
  jae .Lpass
  lea nearwire_wanted(%rip), %r11
  bt %eax, (%r11)
  jc .Lwanted
.Lpass:
  jmp *%rcx
.Lexit:
  mov %gs:STATE_IN_USE, %r11
  movb $0, (%r11)
  jmp *%rcx
.Lwanted:
  // One instruction takes the spare stack, so a signal handler that comes later finds it taken.
  mov %rsp, %r11
symbol nearwire_stack_in_r11
  btsl $0, %gs:STATE_IN_PLACE
  jc .Lin_place
  mov %gs:STATE_SELF, %rsp
  sub $FRAME_SIZE, %rsp
  movq $0, FRAME_WAS_IN_PLACE(%rsp)
  jmp .Lsave
.Lin_place:
  sub $(RED_ZONE + FRAME_SIZE), %rsp
  and $-16, %rsp
  movq $1, FRAME_WAS_IN_PLACE(%rsp)
.Lsave:
  cltq  // the kernel ignores the upper half
  save r11, FRAME_RSP
  for_registers save
  .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  movaps %xmm\n, FRAME_XMM + 16 * \n(%rsp)
  .endr
  subq $STUB_ENTER_TO_CALL, FRAME_RESUME(%rsp)
  mov %rsp, %gs:STATE_FRAME
symbol nearwire_saved
  mov %rsp, %rdi
  call nearwire_handle
symbol nearwire_resume
  movq $0, %gs:STATE_FRAME
  .irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
  movaps FRAME_XMM + 16 * \n(%rsp), %xmm\n
  .endr
  for_registers load
  load r11, FRAME_WAS_IN_PLACE
  load rsp, FRAME_RSP
symbol nearwire_restored
  mov %r11, %gs:STATE_IN_PLACE
  jmp *%rcx
symbol nearwire_left

// Cloned nearwire_clone(const Call* call, State* child, void* backup, const void* backup_until)
//
// With `child`, the child starts on that State's spare stack. Without, it has a copy of this stack, and
// returns on it. A vfork child goes on to overwrite what lies below the program's stack pointer, so the
// parent keeps its stack up to `backup_until` in `backup` meanwhile.
function nearwire_clone
  .irp register, rbx, r12, r13, r14
  push %\register
  .endr
  mov %rsi, %rbx
  mov %rsp, %r12
  mov %rdx, %r13
  jrcxz 1f
  sub %rsp, %rcx
1:
  mov %rcx, %r14
  mov %rdi, %r11
  mov %rsp, %rsi
  mov %r13, %rdi
  rep movsb
  mov FRAME_RAX(%r11), %rax
  mov FRAME_RDI(%r11), %rdi
  mov FRAME_RSI(%r11), %rsi
  mov FRAME_RDX(%r11), %rdx
  mov FRAME_R10(%r11), %r10
  mov FRAME_R8(%r11), %r8
  syscall
  test %rax, %rax
  jz .Lchild
  mov %r13, %rsi
  mov %rsp, %rdi
  mov %r14, %rcx
  rep movsb
  xor %edx, %edx
.Lreturn:
  .irp register, r14, r13, r12, rbx
  pop %\register
  .endr
  ret
.Lchild:
  xor %edx, %edx
  cmp %rsp, %r12
  cmovne %rsp, %rdx  // the stack that the call gave the child, if any
  mov %r12, %rsp
  test %rbx, %rbx
  jz .Lreturn
  lea -FRAME_SIZE(%rbx), %rsp
  mov %rbx, %rdi
  mov %rsp, %rsi
  call nearwire_start_child
  jmp nearwire_resume

// void nearwire_jump_to_handler(int signal, siginfo_t* info, ucontext_t* context, Handler handler)
//
// Starts the handler on the kernel's own signal frame, as the kernel would have.
function nearwire_jump_to_handler
  lea -8(%rdx), %rsp
  xor %eax, %eax
  xor %r11d, %r11d  // it may hold a Stub::key, which would send the handler's own call astray
  jmp *%rcx

  .section .note.GNU-stack, "", @progbits
