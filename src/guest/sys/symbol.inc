// For assembly files: a label that the guest's C++ can name, and that the application cannot.
.macro symbol name
  .globl \name
  .hidden \name
\name:
.endm
