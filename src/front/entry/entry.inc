// The ways from a stub into the guest and back. The library and the loader each include this, after defining
// the macro `load_thread REGISTER`.
//
// A stub jumps to one of the entries below in place of a `syscall`, with its own address in rcx. Only rcx and
// r11 are free. An entry passes the call back to the program's own instruction, or makes it on the direct
// path, or calls C++. The last two build a Frame below the program's red zone.
//
// The thread's note is set before the stack is touched, and cleared after every register is back. Signals are
// held in between. So a signal handler finds a thread that has no note in one of two simple states, which
// signals.cpp tells apart by address: on its way in, with the stub in rcx, or on its way out, with its
// destination in rcx.
//
// The unwind tables make each entry look like a function that was called from the original `syscall`.
#include <asm/errno.h>

#include "front/entry/layout.h"
#include "guest/sys/symbol.inc"

.macro function name
  .type \name, @function
  .p2align 4
  symbol \name
.endm

// The program's stack pointer is untouched, and the return address is in the stub at rcx.
.macro unwind_through_stub
  .cfi_def_cfa %rsp, 0
  .cfi_escape 0x10, 16, 3, 0x72, (STUB_RETURN & 0x7f) | 0x80, STUB_RETURN >> 7
  .cfi_same_value %rbx
  .cfi_same_value %rbp
.endm

.macro unwind_through_frame
  .cfi_def_cfa %rsp, FRAME_SIZE
  .cfi_offset %rip, FRAME_RETURN - FRAME_SIZE
  .cfi_offset %rbx, FRAME_RBX - FRAME_SIZE
  .cfi_same_value %rbp
.endm

.macro for_arguments move
  \move rdi, FRAME_RDI
  \move rsi, FRAME_RSI
  \move rdx, FRAME_RDX
  \move r10, FRAME_R10
  \move r8, FRAME_R8
  \move r9, FRAME_R9
.endm

.macro save register, offset
  mov %\register, \offset(%rsp)
.endm

.macro load register, offset
  mov \offset(%rsp), %\register
.endm

.macro load_from_call register, offset
  mov \offset(%rax), %\register
.endm

// Goes to `otherwise` unless the descriptor in edi has a word.
.macro check_word otherwise
  mov %edi, %r11d
  cmp nearwire_descriptor_table + TABLE_SIZE(%rip), %r11d
  jae \otherwise
  shl $3, %r11d
  add nearwire_descriptor_table + TABLE_WORDS(%rip), %r11
  cmpb $0, (%r11)
  je \otherwise
.endm

// Leaves the thread in r11. One that has a note already is in a handler for a fault inside the guest.
.macro check_thread
  load_thread %r11
  cmpl $NOTE_NONE, THREAD_NOTE(%r11)
  jne .Lpass
.endm

// Moves the thread from r11 to rbx.
.macro build_frame
  lea -FRAME_SIZE(%rsp), %rsp
  .cfi_def_cfa_offset FRAME_SIZE
  save rbx, FRAME_RBX
  .cfi_offset %rbx, FRAME_RBX - FRAME_SIZE
  mov %r11, %rbx
  mov STUB_RETURN(%rcx), %r11
  save r11, FRAME_RETURN
  .cfi_offset %rip, FRAME_RETURN - FRAME_SIZE
  save rcx, FRAME_STUB
  save rax, FRAME_RAX
.endm

// Goes to `otherwise` unless the word of the descriptor in edi says "direct". Leaves its File in rcx.
.macro check_direct otherwise
  mov %edi, %r11d
  mov nearwire_descriptor_table + TABLE_WORDS(%rip), %rcx
  mov (%rcx, %r11, 8), %rcx
  sub $PATH_DIRECT, %rcx
  test $PATH_BITS, %cl
  jnz \otherwise
.endm

// Goes to `otherwise` if there is a notice from the agent, or a reason in the thread's record.
.macro check_detours otherwise
  movzwl THREAD_OWES_WAKES(%rbx), %r11d
  or nearwire_mailbox + MAILBOX_NOTICES(%rip), %r11d
  jnz \otherwise
.endm

// The `syscall` of a direct path. The guest's signal handler knows these two instructions by the list below,
// and sends a thread that is at either, or that the kernel has set back to the second, to .Lrestart.
.macro direct_syscall
.Lcheck\@:
  cmpq $0, THREAD_HELD(%rbx)
  jne .Lrestart
  syscall
.Lmade\@:
  .pushsection nearwire_refusals, "a"
  .long .Lcheck\@ - ., .Lmade\@ - ., .Lrestart - .
  .popsection
.endm

.macro call_with name
  lea \name(%rip), %r11
  jmp .Lcall
.endm

  .text
  .cfi_startproc
  unwind_through_stub

// ---- The ways in. None of these has changed anything but r11 before it has set the note.
symbol nearwire_ways_in

// For a site whose number is not known. The kernel ignores the upper half of rax too.
function nearwire_enter_any
  mov %eax, %eax
  cmp $SYSTEM_CALLS, %eax
  jae .Lpass
  lea nearwire_entries(%rip), %r11
  jmp *(%r11, %rax, 8)

// The thread may have no stack any more. A vfork child's record is its parent's.
function nearwire_enter_exit
  cmpb $0, nearwire_stands_aside(%rip)
  jne .Lpass
  load_thread %r11
  cmpb $0, THREAD_OWES_WAKES(%r11)
  jne .Lflush
  cmpb $0, THREAD_IN_VFORK(%r11)
  jne .Lpass
  cmpb $0, THREAD_IS_TAKEN(%r11)
  je .Lpass
  movb $0, THREAD_IS_TAKEN(%r11)
  jmp *STUB_PASS(%rcx)

function nearwire_enter_read
  check_word nearwire_enter_may_block
.Lread:
  check_thread
  movb $USE_READS, THREAD_USE(%r11)
  mov %edi, THREAD_NOTE(%r11)
  jmp .Lnoted_read

function nearwire_enter_write
  check_word nearwire_enter_may_block
.Lwrite:
  check_thread
  movb $USE_WRITES, THREAD_USE(%r11)
  mov %edi, THREAD_NOTE(%r11)
  jmp .Lnoted_write

function nearwire_enter_wait
  check_word nearwire_enter_may_block
  check_thread
  movb $USE_WAITS, THREAD_USE(%r11)
  mov %edi, THREAD_NOTE(%r11)
  jmp .Lnoted_wait

// On other descriptors, these two may carry descriptors.
function nearwire_enter_receive_message
  check_word nearwire_enter_slow
  jmp .Lread

function nearwire_enter_send_message
  check_word nearwire_enter_slow
  jmp .Lwrite

function nearwire_enter_on_descriptor
  check_word nearwire_enter_may_block
symbol nearwire_enter_slow
  cmpb $0, nearwire_stands_aside(%rip)
  jne .Lpass
  check_thread
  movl $NOTE_NO_DESCRIPTOR, THREAD_NOTE(%r11)
  jmp .Lnoted_slow

function nearwire_enter_may_block
  cmpb $0, nearwire_wakes_may_be_owed(%rip)
  jne 1f
symbol nearwire_enter_pass
.Lpass:
  jmp *STUB_PASS(%rcx)
1:
  load_thread %r11
  cmpb $0, THREAD_OWES_WAKES(%r11)
  jne .Lflush
  jmp *STUB_PASS(%rcx)
.Lflush:
  check_thread
  movl $NOTE_NO_DESCRIPTOR, THREAD_NOTE(%r11)
  jmp .Lnoted_flush

symbol nearwire_ways_in_end

// ---- With a note.

// After a call that makes a child, in the parent and in the child, with signals blocked. A new thread finds
// its record just below its stack pointer.
function nearwire_enter_after_child
  test %rax, %rax
  jnz 1f
  movabs $NEWBORN_MARK, %r11
  xor -16(%rsp), %r11
  cmp -8(%rsp), %r11
  jne 1f
  mov %rax, -16(%rsp)
  jmp 2f
1:
  load_thread %r11
2:
  movl $NOTE_NO_DESCRIPTOR, THREAD_NOTE(%r11)
  build_frame
  call_with nearwire_after_child

  unwind_through_stub
.Lnoted_flush:
  build_frame
  call_with nearwire_flush

  unwind_through_stub
.Lnoted_slow:
  build_frame
  call_with nearwire_handle

  .p2align 4
  unwind_through_stub
.Lnoted_wait:
  build_frame
  check_direct 1f
  check_detours 1f
  mov %rdx, %rcx
  rdtsc
  mov %eax, THREAD_DIRECT_WAIT_BEGAN(%rbx)
  mov %edx, THREAD_DIRECT_WAIT_BEGAN + 4(%rbx)
  mov %rcx, %rdx
  load rax, FRAME_RAX
  direct_syscall
  check_direct 2f
  cmp $-EINTR, %rax
  jne .Ldone
2:
  save rax, FRAME_NEXT
  call_with nearwire_after_direct_wait
1:
  call_with nearwire_wait

  .p2align 4
  unwind_through_stub
.Lnoted_write:
  build_frame
  check_direct 1f
  check_detours 1f
  subl $1, (%rcx)
  js 1f
  direct_syscall
  test %rax, %rax
  js .Ldirect_error
  mov THREAD_TCP_BYTES_AT(%rbx), %rcx
  jrcxz .Lafter_direct_transfer
  add %rax, (%rcx)
  jmp .Ldone
1:
  call_with nearwire_write

.Ldirect_error:
  cmp $-EAGAIN, %rax
  je .Ldone
.Lafter_direct_transfer:
  save rax, FRAME_NEXT
  call_with nearwire_after_direct_transfer

.Lread_otherwise:
  call_with nearwire_read

  .p2align 4
  unwind_through_stub
.Lnoted_read:
  build_frame
  check_direct .Lread_otherwise
  check_detours .Lread_otherwise
  subl $1, (%rcx)
  js .Lread_otherwise
  direct_syscall
  test %rax, %rax
  js .Ldirect_error

// With the result in rax, and the arguments in their registers.
.Ldone:
  load rcx, FRAME_STUB
  mov STUB_DONE(%rcx), %rcx
// With the destination in rcx.
.Lleave:
  mov %rbx, %r11
  load rbx, FRAME_RBX
  .cfi_same_value %rbx
  lea FRAME_SIZE(%rsp), %rsp
  .cfi_def_cfa_offset 0
  .cfi_register %rip, %rcx
  movl $NOTE_NONE, THREAD_NOTE(%r11)
symbol nearwire_way_out
  cmpq $0, THREAD_HELD(%r11)
  jne .Ldeliver
  jmp *%rcx
symbol nearwire_way_out_end

// Lets the held signals in, on the program's own stack. If one has a handler, this never gets past
// nearwire_delivered: the guest's signal handler takes the thread to its destination.
.Ldeliver:
  movl $NOTE_NO_DESCRIPTOR, THREAD_NOTE(%r11)
  lea -FRAME_SIZE(%rsp), %rsp
  .cfi_def_cfa_offset FRAME_SIZE
  save rbx, FRAME_RBX
  save rcx, FRAME_RETURN
  unwind_through_frame
  mov %r11, %rbx
  save rcx, FRAME_NEXT
  save rax, FRAME_RAX
  for_arguments save
  mov %rbx, %rdi
  call nearwire_begin_delivery
  for_arguments load_from_call
  mov (%rax), %rax
  syscall
symbol nearwire_delivered
  for_arguments load
  load rax, FRAME_RAX
  load rcx, FRAME_NEXT
  jmp .Lleave

// Calls the function in r11 with the Frame and the thread, on the thread's spare stack if it has one.
  .p2align 4
.Lcall:
  for_arguments save
  save rbp, FRAME_RBP
  mov %rsp, %rdi
  lea FRAME_RBP(%rsp), %rbp
  .cfi_def_cfa %rbp, FRAME_SIZE - FRAME_RBP
  .cfi_offset %rbp, FRAME_RBP - FRAME_SIZE
  mov THREAD_SPARE_STACK(%rbx), %rax
  test %rax, %rax
  cmovnz %rax, %rsp
  and $-16, %rsp
  mov %rbx, %rsi
  call *%r11
  lea -FRAME_RBP(%rbp), %rsp
  load rbp, FRAME_RBP
  unwind_through_frame
  for_arguments load
  lea -OUTCOME_WATCH(%rax), %rcx
  cmp $OUTCOME_RESTART - OUTCOME_WATCH, %rcx
  ja .Ldone
  je .Lrestart
  cmp $OUTCOME_PASS, %rax
  load rax, FRAME_RAX
  load rcx, FRAME_STUB
  jne 1f
  mov STUB_PASS(%rcx), %rcx
  jmp .Lleave
1:
  add $STUB_WATCH, %rcx
  jmp .Lleave
.Lrestart:
  load rax, FRAME_RAX
  load rcx, FRAME_STUB
  add $STUB_ENTER, %rcx
  jmp .Lleave
  .cfi_endproc

// void nearwire_jump_to_handler(int signal, siginfo_t* info, ucontext_t* context, Handler handler)
//
// Starts the handler on the kernel's own signal frame, as the kernel would have.
function nearwire_jump_to_handler
  lea -8(%rdx), %rsp
  xor %eax, %eax
  xor %r11d, %r11d  // it may hold a Stub::key, which would send the handler's own call astray
  jmp *%rcx

  .section .note.GNU-stack, "", @progbits
