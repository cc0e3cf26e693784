// Hooks that must leave no frame: dlsym's answer depends on who calls it, and the others save their caller's
// registers. Each gives its two arguments to nearwire_before_NAME, and jumps to the definition that this returns.
        .intel_syntax noprefix
        .text

        .macro  hook name
        .globl  \name
        .type   \name, @function
\name:
        .cfi_startproc
        push    rdi
        push    rsi
        push    rax                     // aligns the stack
        .cfi_adjust_cfa_offset 24
        call    nearwire_before_\name
        pop     rcx
        pop     rsi
        pop     rdi
        .cfi_adjust_cfa_offset -24
        jmp     rax
        .cfi_endproc
        .size   \name, . - \name
        .endm

// A program reaches a library that it has just loaded through dlsym, so this is the last moment to look for
// system calls in it.
        hook    dlsym

        hook    __sigsetjmp
        hook    getcontext
        hook    swapcontext

        .section .note.GNU-stack, "", @progbits
