# A copy that ends inside a jump goes astray

This bug is open. It is what remains of [a wider bug](copy_without_its_padding_goes_astray.md).

**Found by.** A model, while it fixed that one.

**Cause.** In `mov $N, %eax; syscall; ret` the first instruction stays for uprobes, which leaves three bytes. The jump takes two more from the padding.
A copy without those has the high half of its distance from whatever follows it.

**Attempt.** We had the search leave every exposed site whose jump would need such padding, and ran it over 4,440 files. Debian's liburing then lost its rings, and with it every server that links that.
And it cured only part: the same shape makes `write` in every glibc's dynamic linker, and `close` in musl, so a whole cure by TCP would leave no dynamic program on rings.

These were only reasoned about.

| Cure | Why not |
|---|---|
| Move the first instruction | The end of a uprobe puts its first byte back, and the routine then makes a call whose number is the jump's distance. Probes are far commoner than such copies |
| Make the `syscall` a trap | It kills a thread that has `SIGSEGV` blocked, and stops a debugger at each call |
| Keep the first byte, and hide the long jump in the number behind it | The short jump's opcode becomes the distance's highest byte, so the gate must lie 340 MB below. No program at a fixed address has that, and it would be a third kind of patch for one shape |

**Test.** `tests/bugs/loader/copy_that_ends_inside_a_jump_goes_astray.sh` is expected to fail.
