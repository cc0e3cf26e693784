/* The constants lie between the symbols and the code that runs first, so that one fault maps all three. */
SECTIONS {
  .rodata : { *(.rodata .rodata.*) }
} INSERT BEFORE .plt;
