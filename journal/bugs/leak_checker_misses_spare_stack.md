# A leak checker missed the spare stack

**Found by.** A model, as an independent tester of the changes since release 0.3.0, which does not have this fault.

**How it showed.** A program built with AddressSanitizer ended while a thread waited in `accept`. It reported false leaks, and failed.

**Cause.** The guest saved the program's callee-saved registers on the spare stack, which LeakSanitizer does not scan.

**Fix.** The entry pushes those five registers on the program's stack before it leaves it. That takes 40 bytes more there.

**Test.** `tests/bugs/loader/leak_checker_misses_spare_stack.sh`
