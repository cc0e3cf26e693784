# A copy of patched code lands in another stub, beside threads

**Found by.** A model, as what is left of [a fix](copied_code_lands_in_another_stub.md).

**How it shows.** A threaded program copies its own `read` routine to a place nearby, and the copy writes or crashes. By the code, it is the same for a routine of libc's or a static program's.

**Fix.** A site reaches its stub through a gate, which is one jump on a page of traps. So a copy's jump faults, and [is mended](copied_code_jumps_into_nothing.md).
[Exposed sites](distant_sum_lands_in_moved_bytes.md) have gates from the start. The others get theirs when the program makes pages near them writable.
That changes one byte of each jump, which is safe beside threads and handlers.

A relative jump always has some place from which it hits other code. With gates those are five bytes for each site.
[A copy that was read before the gates came](early_copy_of_libcs_code_lands_in_another_stub.md) still goes wrong.

| Other cure | Why not |
|---|---|
| Restore the instructions beside threads too | Another thread may be in the room, or in a handler that returns through it |
| Spread the stubs apart | A copy that has moved by less than a stub's size still lands inside its own |
| An absolute jump | Few sites have room for its 13 bytes |

**Test.** `tests/bugs/loader/copied_code_beside_threads_lands_in_another_stub.sh` and `copy_of_libcs_code_lands_in_another_stub.sh` beside it.
