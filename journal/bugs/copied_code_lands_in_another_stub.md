# A copy of patched code landed in another stub

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A program copied its own `read` routine 128 bytes on, and called the copy. That sent its buffer to the peer.

**Cause.** [A copy's jump](copied_code_jumps_into_nothing.md) misses its stub by the distance that it has moved. A short distance leads into the other stubs, so there is no fault to catch.

**Fix.** At first the file's sites got their instructions back at the `mprotect`. That was safe only with one thread, so [gates](copied_code_beside_threads_lands_in_another_stub.md) have replaced it.

**Test.** `tests/bugs/loader/copied_code_lands_in_another_stub.sh`
