// The ways from a stub into the guest and back. The library and the loader each include this, after defining
// the macro `load_thread REGISTER`.
//
// A stub jumps to one of the entries below in place of a `syscall`, with that instruction's address in rcx. Only
// rcx and r11 are free. An entry passes the call back to that instruction, or makes it on the direct path, or
// calls C++. The last two build a Frame below the program's red zone.
//
// The thread's note is set before the stack is touched, and cleared after every register is back. Signals are
// held in between. So a signal handler that finds a thread here with no note needs only to send it to the
// address in rcx: that undoes the way in, or finishes the way out.
//
// The unwind tables make each entry look like a function that was called from the `syscall`.
#include <asm/errno.h>

#include "front/entry/layout.h"
#include "guest/sys/symbol.inc"
#include "protocol/wire/backstop.h"

.macro function name
  .type \name, @function
  .p2align 4
  symbol \name
.endm

.macro unwind_without_frame
  .cfi_def_cfa %rsp, 0
  .cfi_register %rip, %rcx
.endm

.macro unwind_through_frame
  .cfi_def_cfa %rsp, FRAME_SIZE
  .cfi_offset %rip, FRAME_CALL_SITE - FRAME_SIZE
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

// Goes to `otherwise` unless the descriptor in edi lies within the table.
.macro check_bounds otherwise
  cmp nearwire_descriptor_table + TABLE_SIZE(%rip), %edi
  jae \otherwise
.endm

// Finds the address of that descriptor's word.
.macro find_word register, low_half
  imul $8, %edi, \low_half
  add nearwire_descriptor_table + TABLE_WORDS(%rip), \register
.endm

// Goes to `otherwise` unless all of rdi lies within the table, so that it can serve as an index. The kernel
// ignores its upper half, which a program need not clear.
.macro check_index otherwise
  cmp nearwire_descriptor_table + TABLE_SIZE(%rip), %rdi
  jae \otherwise
.endm

.macro build_frame
  lea -FRAME_SIZE(%rsp), %rsp
  .cfi_def_cfa_offset FRAME_SIZE
  save rcx, FRAME_CALL_SITE
  unwind_through_frame
.endm

// Writes the note and builds the Frame, all but its rax, with the thread in r11. A thread that has a note already is in a handler
// for a fault inside the guest, or is one whose start was not seen. If the stack overflows, it does so before there
// is a note, since the program's handler may jump out.
.macro begin_call descriptor, use=0
  load_thread %r11
  cmpl $NOTE_NONE, THREAD_NOTE(%r11)
  jne .Lpass
  cmpb $0, -FRAME_SIZE - BELOW_FRAME(%rsp)
  .if \use
  movb $\use, THREAD_USE(%r11)
  .endif
  movl \descriptor, THREAD_NOTE(%r11)
  build_frame
.endm

// The `syscall` of a direct path, unless there is a notice from the agent or a reason in the thread's record. The
// guest's signal handler sends a thread to .Lrestart that has looked for held signals but has not yet made the
// call, or that the kernel has set back to make it again.
.macro direct_syscall
  movzwl THREAD_OWES_WAKES(%r11), %ecx
  or nearwire_mailbox + MAILBOX_NOTICES(%rip), %ecx
.Lcheck\@:
  or THREAD_HELD(%r11), %rcx
  jnz .Ldetour
  syscall
.Lmade\@:
  .quad BACKSTOP_MARK
  .pushsection nearwire_refusals, "a"
  .p2align 2
  .long .Lcheck\@ - ., .Lmade\@ - ., .Lrestart - .
  .popsection
.endm

// With the thread in r11 and the destination in rcx.
.macro leave_guest
  lea FRAME_SIZE(%rsp), %rsp
  unwind_without_frame
  movq $NOTE_NONE, THREAD_NOTE(%r11)  // all of it
  cmpq $0, THREAD_HELD(%r11)
  jne .Ldeliver
  jmp *%rcx
  unwind_through_frame
.endm

// With the thread in r11, the result in rax, and the arguments in their registers.
.macro finish_call
  load rcx, FRAME_CALL_SITE
  add $2, %rcx
  leave_guest
.endm

.macro call_with name, stack=THREAD_SPARE_STACK
  lea \name(%rip), %rax
  mov \stack(%r11), %rcx
  jmp .Lcall
.endm

// The start of an entry for reads or writes. Only a call that may take the direct path gets to its end.
.macro begin_transfer name, use
function \name
  check_index .Lwide_\name
.Lindexed_\name:
  begin_call %edi, \use
  mov nearwire_descriptor_table + TABLE_WORDS(%rip), %rcx
  mov (%rcx, %rdi, 8), %rcx
.Lsort_\name:
  test $WORD_UNCOUNTED, %cl
  jz .Lcounted_\name
.Ldirect_\name:
.endm

// That entry's other cases. A descriptor that is past the table goes to `beyond`, and one with an empty word to
// `not_ours`.
.macro end_transfer name, use, beyond, short_path, not_ours
.Lcounted_\name:
  save rax, FRAME_RAX
  sub $PATH_DIRECT, %rcx
  test $PATH_BITS, %cl
  jnz 1f
  subl $1, (%rcx)
  jns .Ldirect_\name
  jmp .Lslow
1:
  add $PATH_DIRECT, %rcx
  jz \not_ours
  call_with \short_path, THREAD_SHORT_PATH_STACK
  unwind_without_frame
.Lwide_\name:
  check_bounds \beyond
  begin_call %edi, \use
  find_word %rcx, %ecx
  mov (%rcx), %rcx
  jmp .Lsort_\name
  unwind_without_frame
.endm

.macro read_entry name, beyond, not_ours
  begin_transfer \name, USE_READS
  direct_syscall
  test %rax, %rax
  jle .Ldirect_read_of_nothing
  load_thread %r11
  finish_call
  end_transfer \name, USE_READS, \beyond, nearwire_try_short_read, \not_ours
.endm

// A long write takes the slow path, where it can move up to a ring on its way. For writev and sendmsg, rdx is a
// count or flags, and as a rule small.
.macro write_entry name, beyond, not_ours
  begin_transfer \name, USE_WRITES
  cmp $LONG_WRITE, %rdx
  jae .Ldetour
  direct_syscall
  test %rax, %rax
  js .Ldirect_error
  load_thread %r11
  mov THREAD_TCP_BYTES_AT(%r11), %rcx
  jrcxz 2f
  add %rax, (%rcx)
  finish_call
2:
  jmp .Lafter_direct_transfer
  end_transfer \name, USE_WRITES, \beyond, SHORT_WRITE, \not_ours
.endm

// read and write are mostly made on files, so they look at the word before they write the note. The calls that
// only sockets take do not.
.macro file_entry name, for_sockets
function \name
  check_index .Lwide_\for_sockets
  mov nearwire_descriptor_table + TABLE_WORDS(%rip), %r11
  cmpb $0, (%r11, %rdi, 8)
  jne .Lindexed_\for_sockets
  jmp nearwire_enter_may_block
.endm

  .section .text.hot, "ax", @progbits
  .cfi_startproc
  unwind_without_frame
symbol nearwire_entries_begin

// For a site whose number is not known. The kernel ignores the upper half of rax too.
function nearwire_enter_any
  mov %eax, %eax
  cmp $SYSTEM_CALLS, %eax
  jae .Lpass
  lea nearwire_entries(%rip), %r11
  jmp *(%r11, %rax, 8)

// The thread may have no stack any more, unless it is the main one. A vfork child's record is its parent's.
function nearwire_enter_exit
  cmpb $0, nearwire_stands_aside(%rip)
  jne .Lpass
  load_thread %r11
  cmpb $0, THREAD_OWES_WAKES(%r11)
  jne .Lflush
  cmpb $0, THREAD_IN_VFORK(%r11)
  jne .Lpass
  cmp nearwire_main_thread(%rip), %r11
  je nearwire_enter_slow
  cmpb $0, THREAD_IS_TAKEN(%r11)
  je .Lpass
  lock decl nearwire_taken_records(%rip)
  movb $0, THREAD_IS_TAKEN(%r11)
  jmp *%rcx

function nearwire_enter_may_block
  cmpb $0, nearwire_wakes_may_be_owed(%rip)
  jne 1f
symbol nearwire_enter_pass
.Lpass:
  jmp *%rcx
1:
  load_thread %r11
  cmpw $0, THREAD_OWES_WAKES(%r11)
  jne 2f
  jmp *%rcx
2:
  cmpb $0, THREAD_OWES_WAKES(%r11)
  je nearwire_enter_slow  // the table does not describe a vfork child's descriptors
.Lflush:
  begin_call $NOTE_NO_DESCRIPTOR
  jmp .Lrestart
  unwind_without_frame

  file_entry nearwire_enter_read, nearwire_enter_receive
  read_entry nearwire_enter_receive, nearwire_enter_may_block, .Lnot_ours
  file_entry nearwire_enter_write, nearwire_enter_send
  write_entry nearwire_enter_send, nearwire_enter_may_block, .Lnot_ours
// On other sockets, these two may carry descriptors.
  read_entry nearwire_enter_receive_message, nearwire_enter_slow, .Lslow
  write_entry nearwire_enter_send_message, nearwire_enter_slow, .Lslow

// A set whose word is empty may take the direct path as well.
function nearwire_enter_wait
  check_bounds nearwire_enter_may_block
  begin_call %edi, USE_WAITS
  save rax, FRAME_RAX
  mov %rsi, THREAD_DIRECT_WAIT_ARRAY(%r11)
  mov %rdx, THREAD_DIRECT_WAIT_ROOM(%r11)
  find_word %rcx, %ecx
  testb $PATH_BITS - PATH_DIRECT, (%rcx)
  jnz 2f
  save rcx, FRAME_SPARE
  rdtsc
  mov %eax, THREAD_DIRECT_WAIT_BEGAN(%r11)
  mov %edx, THREAD_DIRECT_WAIT_BEGAN + 4(%r11)
  mov THREAD_DIRECT_WAIT_ROOM(%r11), %rdx
  load rax, FRAME_RAX
symbol nearwire_direct_wait
  direct_syscall
symbol nearwire_direct_wait_end
  load_thread %r11
  load rcx, FRAME_SPARE
  testb $PATH_BITS - PATH_DIRECT, (%rcx)
  jnz 1f
  cmp $-EINTR, %rax
  je 1f
  finish_call
1:
  sub $FRAME_RDI, %rcx  // see shorten_direct_wait
  cmp %rsp, %rcx
  jne 3f
  load r10, FRAME_R10
3:
  save rax, FRAME_SPARE
  call_with nearwire_after_direct_wait
2:
  call_with SHORT_WAIT
  unwind_without_frame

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
  save rax, FRAME_RAX
  call_with nearwire_after_child
  unwind_without_frame

// For nearwire_unseen.
function nearwire_enter_unseen
  cmpb $0, nearwire_stands_aside(%rip)
  jne .Lpass
  begin_call $NOTE_NO_DESCRIPTOR
  save rax, FRAME_RAX
  call_with nearwire_handle_unseen
  unwind_without_frame

// For a call that takes a path or confines the process, which only the loader looks at.
function nearwire_enter_path
#ifdef PATH_ENTRY_ASIDE
  cmpb $0, nearwire_stands_aside(%rip)
  jne PATH_ENTRY_ASIDE
#endif
  jmp nearwire_enter_slow

function nearwire_enter_on_descriptor
  check_bounds nearwire_enter_may_block
  find_word %r11, %r11d
  cmpb $0, (%r11)
  je nearwire_enter_may_block
symbol nearwire_enter_slow
  cmpb $0, nearwire_stands_aside(%rip)
  jne .Lpass
  begin_call $NOTE_NO_DESCRIPTOR
  save rax, FRAME_RAX

// From here on there is a whole Frame, and the thread is in r11.
.Lslow:
  lea nearwire_handle(%rip), %rax
  mov THREAD_SPARE_STACK(%r11), %rcx

// Calls the function in rax with the Frame and the thread, on the stack in rcx unless that is null.
.Lcall:
  movb $0, THREAD_IS_IN_ENTRY(%r11)
  for_arguments save
  save rbp, FRAME_RBP
  mov %rsp, %rdi
  lea FRAME_RBP(%rsp), %rbp
  .cfi_def_cfa %rbp, FRAME_SIZE - FRAME_RBP
  .cfi_offset %rbp, FRAME_RBP - FRAME_SIZE
  mov %r11, %rsi
  jrcxz nearwire_stack_probe
symbol nearwire_stack_switch
  mov %rsp, %rdx
  sub THREAD_ALTERNATE_STACK(%r11), %rdx
  cmp THREAD_ALTERNATE_SIZE(%r11), %rdx
  jb .Lfrom_alternate_stack
  // Leak checkers and collectors look for the program's pointers on its own stack.
  .irp register, rbx, r12, r13, r14, r15
  push %\register
  .endr
  // The new stack's first word is the old stack pointer, for guest::block.
  mov %rsp, -8(%rcx)
  lea -16(%rcx), %rsp
// A short path that faults here is sent to the spare stack after all.
symbol nearwire_stack_probe
  cmpb $0, FRAME_SIZE - SHORT_PATH_STACK(%rsp)
.Lon_stack:
  and $-16, %rsp
  call *%rax
  .cfi_remember_state
  lea -FRAME_RBP(%rbp), %rsp
  .cfi_def_cfa %rsp, FRAME_SIZE
  load rbp, FRAME_RBP
  unwind_through_frame
  for_arguments load
  load_thread %r11
  cmp $OUTCOME_LOWEST, %rax
  jae 1f
2:
  finish_call
1:
  cmp $OUTCOME_RESTART, %rax
  jbe 3f
  cmp $-EINTR, %rax
  jne 2b
  movabs $HELD_BY_EVICTION, %rcx
  cmp THREAD_HELD(%r11), %rcx
  jne 2b
  call_with nearwire_after_evicted_wait
3:
  cmp $OUTCOME_SLOW_PATH, %rax
  je .Lslow
  cmp $OUTCOME_PASS, %rax
  je .Lpass_with_frame
  cmp $OUTCOME_RESTART, %rax
  je .Lflush_and_restart
  load rcx, FRAME_SPARE  // OUTCOME_ELSEWHERE
  jmp .Lleave

  .cfi_restore_state
.Lfrom_alternate_stack:
  mov %rax, %rdx
  lea nearwire_call_from_alternate_stack(%rip), %rax
  jmp .Lon_stack
  unwind_through_frame

.Lnot_ours:
  cmpw $0, THREAD_OWES_WAKES(%r11)
  jne .Ldetour
.Lpass_with_frame:
  load rcx, FRAME_CALL_SITE
.Lleave:
  load rax, FRAME_RAX
  leave_guest

.Ldirect_read_of_nothing:
  js .Ldirect_error
  load_thread %r11
  call_with nearwire_after_direct_end
.Ldirect_error:
  load_thread %r11
  cmp $-EAGAIN, %rax
  jne .Lafter_direct_transfer
  finish_call
.Lafter_direct_transfer:
  save rax, FRAME_SPARE
  call_with nearwire_after_direct_transfer

// These two come with the call's number still in rax.
.Ldetour:
  save rax, FRAME_RAX
  cmpb $0, THREAD_OWES_WAKES(%r11)
  je .Lslow
  jmp .Lflush_and_restart
.Lrestart:
  save rax, FRAME_RAX
  load_thread %r11
.Lflush_and_restart:
  call_with nearwire_restart

// Lets the held signals in, on the program's own stack. If one has a handler, this never gets past
// nearwire_delivered: the guest's signal handler takes the thread to its destination.
  unwind_without_frame
.Ldeliver:
  movl $NOTE_NO_DESCRIPTOR, THREAD_NOTE(%r11)
  build_frame
  save rax, FRAME_RAX
  for_arguments save
  mov %r11, %rdi
  call nearwire_begin_delivery
  for_arguments load_from_call
  mov (%rax), %rax
  syscall
symbol nearwire_delivered
  for_arguments load
  load_thread %r11
  jmp .Lpass_with_frame
symbol nearwire_entries_end
  .cfi_endproc

// The stub for a call that the kernel's hook has turned back. It begins with the address after the program's
// `syscall` in rcx. Nothing is known of the code there, so the flags are kept, as the kernel keeps them.
function nearwire_unseen
  .cfi_startproc
  unwind_without_frame
  lea -RED_ZONE(%rsp), %rsp
  .cfi_def_cfa_offset RED_ZONE
  push %rcx
  .cfi_adjust_cfa_offset 8
  .cfi_offset %rip, -RED_ZONE - 8
  pushfq
  .cfi_adjust_cfa_offset 8
  cld
symbol nearwire_unseen_enter
  lea nearwire_unseen_call(%rip), %rcx
  jmp nearwire_enter_unseen
symbol nearwire_unseen_call
  syscall
  .quad BACKSTOP_MARK
  mov (%rsp), %r11
  popfq
  .cfi_adjust_cfa_offset -8
  pop %rcx
  .cfi_adjust_cfa_offset -8
  .cfi_register %rip, %rcx
  lea RED_ZONE(%rsp), %rsp
  .cfi_def_cfa_offset 0
  jmp *%rcx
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
