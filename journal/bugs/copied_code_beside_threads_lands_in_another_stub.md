# A copy of patched code lands in another stub, beside threads

**Found by.** A model, as what is left of [a fix](copied_code_lands_in_another_stub.md).

**How it shows.** A threaded program copies its own `read` routine to a place nearby, and the copy writes or crashes. By the code, it is the same for a routine of libc's or a static program's.

**Not fixed.** We weighed three cures, and built none.

| Cure | Why not |
|---|---|
| Restore the instructions beside threads too | Another thread may be in the room, or in a handler that returns through it |
| Spread the stubs apart | A copy that has moved by less than a stub's size still lands inside its own |
| An absolute jump | Few sites have room for its 13 bytes |

**Test.** `tests/bugs/loader/copied_code_beside_threads_lands_in_another_stub.sh` is expected to fail.
