// The instructions that the guest's signal handler knows by their address (signals.cpp).
#include "guest/sys/symbol.inc"
#include "protocol/wire/backstop.h"

        .intel_syntax noprefix
        .section .text.hot, "ax", @progbits

// bool nearwire_copy(void* to, const void* from, size_t count)
// A fault resumes at the next label that ends in `failed`. The vector registers are left as they were found.
        .p2align 5
.macro move32 offset
        movups  xmm0, [rsi + \offset]
        movups  [rdi + \offset], xmm0
        movups  xmm0, [rsi + \offset + 16]
        movups  [rdi + \offset + 16], xmm0
.endm
        .type nearwire_copy, @function
symbol  nearwire_copy
        .cfi_startproc
        mov     eax, 1
        cmp     rdx, 32
        ja      .Lover32
        cmp     edx, 16
        jb      .Lunder16
        mov     rcx, [rsi]
        mov     r8, [rsi + 8]
        mov     r9, [rsi + rdx - 16]
        mov     r10, [rsi + rdx - 8]
        mov     [rdi], rcx
        mov     [rdi + 8], r8
        mov     [rdi + rdx - 16], r9
        mov     [rdi + rdx - 8], r10
        ret
.Lstring:
        mov     rcx, rdx
        rep movsb
        ret
.Lunder16:
        cmp     edx, 4
        jb      .Lunder4
        cmp     edx, 8
        jb      .Lunder8
        mov     rcx, [rsi]
        mov     r8, [rsi + rdx - 8]
        mov     [rdi], rcx
        mov     [rdi + rdx - 8], r8
        ret
.Lunder8:
        mov     ecx, [rsi]
        mov     r8d, [rsi + rdx - 4]
        mov     [rdi], ecx
        mov     [rdi + rdx - 4], r8d
        ret
1:      mov     cl, [rsi + rdx]
        mov     [rdi + rdx], cl
.Lunder4:
        dec     rdx
        jns     1b
        ret
// bool nearwire_can_write(void* address)
symbol  nearwire_can_write
        lock or byte ptr [rdi], 0
        mov     eax, 1
        ret
// bool nearwire_can_read_counter()
symbol  nearwire_can_read_counter
        rdtsc
        mov     eax, 1
        ret
symbol  nearwire_copy_failed
        xor     eax, eax
        ret
.Lover32:
        cmp     rdx, 2048
        jae     .Lstring
        movups  [rsp - 16], xmm0
        move32  0
        cmp     edx, 64
        ja      .Lover64
1:      move32  rdx-32
2:      movups  xmm0, [rsp - 16]
        ret
.Lover64:
        mov     ecx, 64
3:      move32  rcx-32
        add     ecx, 32
        cmp     ecx, edx
        jb      3b
        jmp     1b
symbol  nearwire_vector_copy_failed
        xor     eax, eax
        jmp     2b
        .cfi_endproc
        .size nearwire_copy, . - nearwire_copy

// long nearwire_interruptible(const Call* call, const uint64_t* held, long stack)
// See Refusal. It makes the call on `stack` unless that is 0.
        .type nearwire_interruptible, @function
symbol  nearwire_interruptible
        .cfi_startproc
        push    rbp
        .cfi_def_cfa_offset 16
        .cfi_offset rbp, -16
        mov     rbp, rsp
        .cfi_def_cfa_register rbp
        push    rbx
        .cfi_offset rbx, -24
        test    rdx, rdx
        cmovnz  rsp, rdx
        mov     rbx, rsi
        mov     rax, [rdi]
        mov     rsi, [rdi + 16]
        mov     rdx, [rdi + 24]
        mov     r10, [rdi + 32]
        mov     r8, [rdi + 40]
        mov     r9, [rdi + 48]
        mov     rdi, [rdi + 8]
1:      cmp     qword ptr [rbx], 0
        jne     3f
        syscall
2:      .quad   BACKSTOP_MARK
        // The two stacks and the thread's record, which the caller would miss one by one. See warming.hpp.
        .irp    offset, 0, 64, 128, 192
        prefetcht0 [rbp + \offset]
        prefetcht0 [rsp + \offset]
        .endr
        prefetcht0 [rbx]
        prefetcht0 [rip + nearwire_turn_code]
        mov     rbx, [rbp - 8]
        leave
        .cfi_remember_state
        .cfi_same_value rbx
        .cfi_def_cfa rsp, 8
        .cfi_same_value rbp
        ret
        .cfi_restore_state
        .pushsection nearwire_refusals, "a"
        .p2align 2
        .long   1b - ., 2b - ., 3f - .
        .popsection
3:      mov     rax, -512               // kRestart
        jmp     2b
        .cfi_endproc
        .size nearwire_interruptible, . - nearwire_interruptible

// void nearwire_call_on_stack(void* argument, void (*function)(void*), void* top)
// The new stack's first word is the old stack pointer, for `block`.
        .type nearwire_call_on_stack, @function
symbol  nearwire_call_on_stack
        .cfi_startproc
        push    rbp
        .cfi_def_cfa_offset 16
        .cfi_offset rbp, -16
        mov     rbp, rsp
        .cfi_def_cfa_register rbp
        mov     [rdx - 8], rsp
        lea     rsp, [rdx - 16]
        call    rsi
        leave
        .cfi_def_cfa rsp, 8
        ret
        .cfi_endproc
        .size nearwire_call_on_stack, . - nearwire_call_on_stack

// void nearwire_resume_call(const greg_t* registers)
// Goes to a `syscall`, which has no use for rcx. The registers that are still needed stay above rsp.
symbol  nearwire_resume_call
        mov     rsp, rdi
.irp register, r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax
        pop     \register
.endr
        mov     rcx, [rsp + 16]         // rip
        push    qword ptr [rsp + 24]
        popfq
        mov     rsp, [rsp + 8]
        jmp     rcx

// The guest's handler for every signal. The kernel gives each handler fresh vector registers, and puts the old
// ones back with the signal mask. So a mark in one shows a later signal exactly whether it has interrupted this.
        .type nearwire_enter_handler, @function
symbol  nearwire_enter_handler
        .cfi_startproc
        movq    xmm15, [rip + nearwire_handlers_mark]
        jmp     nearwire_on_signal
// Before the program's own handler begins.
symbol  nearwire_leave_handler
        pxor    xmm15, xmm15
        ret
        .cfi_endproc
        .pushsection .rodata
        .p2align 3
symbol  nearwire_handlers_mark
        .quad   0x9c3f4e5748414e44
        .popsection

// Unwinders know a signal frame by these exact bytes, provided that no frame description covers them or the
// byte before.
        nop
symbol  nearwire_signal_return
        mov     rax, 15                 // rt_sigreturn
        syscall

        .section .note.GNU-stack, "", @progbits
