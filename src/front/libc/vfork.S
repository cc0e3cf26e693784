// vfork cannot be wrapped by a function: the child returns through the frame and then overwrites it. So the
// return address waits in a register, which the kernel keeps apart for parent and child.
        .intel_syntax noprefix
        .text
        .globl  vfork, __vfork
        .type   vfork, @function
        .type   __vfork, @function
vfork:
__vfork:
        .cfi_startproc
        push    rax                     // aligns the stack
        .cfi_adjust_cfa_offset 8
        call    nearwire_before_vfork
        pop     rax
        pop     rdi
        .cfi_adjust_cfa_offset -16
        .cfi_register rip, rdi
        mov     eax, 58                 // vfork
        syscall
        push    rdi
        .cfi_adjust_cfa_offset 8
        .cfi_offset rip, -8
        mov     rdi, rax
        test    rax, rax
        jnz     nearwire_after_vfork
        ret
        .cfi_endproc
        .size   vfork, . - vfork

        .section .note.GNU-stack, "", @progbits
