// A program reaches a library that it has just loaded through dlsym, so this is the last moment to look for
// system calls in it. dlsym's answer depends on who calls it, so the hook jumps to it and does not call it.
        .intel_syntax noprefix
        .text
        .globl  dlsym
        .type   dlsym, @function
dlsym:
        .cfi_startproc
        push    rdi
        push    rsi
        push    rax                     // aligns the stack
        .cfi_adjust_cfa_offset 24
        call    nearwire_before_dlsym
        pop     rcx
        pop     rsi
        pop     rdi
        .cfi_adjust_cfa_offset -24
        jmp     rax
        .cfi_endproc
        .size   dlsym, . - dlsym

        .section .note.GNU-stack, "", @progbits
