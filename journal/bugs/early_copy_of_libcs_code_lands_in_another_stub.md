# An early copy of a libc's code lands in another stub

This bug is open.

**Found by.** A model, as what is left of [a fix](copied_code_beside_threads_lands_in_another_stub.md).

**Cause.** A libc's sites get gates when pages near them become writable. A routine that was read before that has the old jump, which leads among the stubs.

**Attempt.** We built the product with gates for every site from the start, and the script passed. But `instructions.calls` failed, and a small C program paid this, as the best of five runs on busy cores:

| | Without | With |
|---|---|---|
| Its first socket | 0.9 ms | 5.1 ms |
| A fork and exit | 0.3 ms | 2.0 ms |
| Mappings | 36 | 378 |

That would make every forking server slower than on TCP, so it is not in the product.

We then [built a cure](../alternatives/remaining-faults/README.md) that moves the stubs at the `mprotect`, and makes the old ones fault. The script passed.
But a thread that starts a command waits in a stub with every signal blocked, and the fault kills it. A program that made a page of libc's writable beside such a thread died in 4 runs of 100, against none without the cure.
Libraries that hook functions do just that, which is far likelier than this bug. So that is not in the product either.

[A net of Syscall User Dispatch](../safe-patches-or-a-net.md) does not help, since libc must be patched under it too.

**What is left to try.** We know of nothing. The copy's jump is fixed before any call of the program's, so its target must either always have been a trap or become one.

**Test.** `tests/bugs/loader/early_copy_of_libcs_code_lands_in_another_stub.sh` is expected to fail.
