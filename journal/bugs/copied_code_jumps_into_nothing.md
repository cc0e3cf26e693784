# A copy of patched code jumped into nothing

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A program copied a function that has a `syscall` to other memory, ran the copy, and died.

**Cause.** The room holds a relative jump, which is right at only one address.

**Fix.** The copy cannot be foreseen, but its fault can be read. The jump misses its stub by as much as the copy has moved, so the guest's handler
tries each stub, finds the copy, gives it the original instructions and moves the process to TCP. We rejected undoing all patches when writable code
is mapped: that is unsafe with threads, and too late for a copy that is protected afterwards. It still crashes where no handler of the guest's runs, and goes astray if the jump [lands in other code](copied_code_lands_in_another_stub.md).

**Test.** `tests/bugs/loader/copied_code_jumps_into_nothing.sh`
