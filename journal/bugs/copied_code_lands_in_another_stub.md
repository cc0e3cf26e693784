# A copy of patched code landed in another stub

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A program copied its own `read` routine 128 bytes on, and called the copy. That sent its buffer to the peer.

**Cause.** [A copy's jump](copied_code_jumps_into_nothing.md) misses its stub by the distance that it has moved. A short distance leads into the other stubs, so there is no fault to catch.

**Fix.** Such a copy needs writable code, which already moves the process to TCP. At that `mprotect`, the file's sites now get their instructions back, so the copy is a true one.
That is done only in a process with one thread, and only once the kernel has every socket's bytes. A libc, a linker and a static program keep their jumps, since the guest follows threads and signals by them.
[Those cases](copied_code_beside_threads_lands_in_another_stub.md) are open.

**Test.** `tests/bugs/loader/copied_code_lands_in_another_stub.sh`
