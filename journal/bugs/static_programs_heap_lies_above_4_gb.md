# A static program's heap lies above 4 GB

This bug is open.

**Found by.** A model, as a tester.

**How it shows.** A static program that is not position-independent keeps a heap address in 32 bits, and dies of `SIGSEGV`. Without Nearwire its heap lies just behind its data.

**Cause.** The kernel places the heap for the file that it executes, which is the loader.

**What is left to try.** `PR_SET_MM_MAP` can move the heap without privilege, if the kernel has checkpoints built in. The stubs and gates near the program would then have to keep out of its way, as they do for [a dynamic program](gate_stops_heap_at_2_gb.md).
That would change the memory of every static program for the sake of very few, so we have not tried it.

**Test.** `tests/bugs/loader/static_programs_heap_lies_above_4_gb.sh` is expected to fail.
