// Code that the hypervisor copies into a process, to make many system calls without a ptrace stop for each.
// rbx points to records of eight words: a call's number, its six arguments and room for its result. It stops
// at the first call that fails, and ends its thread; the last record is a call of exit. It uses no stack.
#include <asm/unistd.h>

        .section .rodata
        .globl  nearwire_batch_code, nearwire_batch_code_end
nearwire_batch_code:
1:      mov     0(%rbx), %rax
        mov     8(%rbx), %rdi
        mov     16(%rbx), %rsi
        mov     24(%rbx), %rdx
        mov     32(%rbx), %r10
        mov     40(%rbx), %r8
        mov     48(%rbx), %r9
        syscall
        mov     %rax, 56(%rbx)
        add     $64, %rbx
        test    %rax, %rax
        jns     1b
        mov     $__NR_exit, %eax
        xor     %edi, %edi
        syscall
nearwire_batch_code_end:

        .section .note.GNU-stack, "", @progbits
