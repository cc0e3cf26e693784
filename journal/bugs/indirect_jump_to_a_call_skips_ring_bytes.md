# An indirect jump of an unknown form went round the guest

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A read skipped 1,000 ring bytes and gave a clean end of file. Its `syscall` was a case of a switch under clang's medium code model, or one of
17,000 cases, or the label of a computed `goto` in code with no unwind table. We then found the same with the large model, with retpolines, and with a stored label as the base.

**Cause.** A site counted as safe unless the search knew a pattern against it.

**Fix.** The burden now lies on each indirect jump of the site's function (`src/front/common/jumps.cpp`). It must use a plain pointer, or a case of a table that `lea` names, and such a table is read to its
end. Any other sum, and any sum with a label, leaves the function unpatched. A part that the compiler has split off counts with its function.
With no unwind table, a function reaches to the nearest targets of calls, exported symbols or functions that have one.

We compared the old search with the new on over 4,000 programs and libraries with over 12,000 sites, among them glibc 2.17, 2.36 and 2.41, musl, Go, Node and the JVM. No site changed, apart from Nearwire's own entry, which is never patched.

| Attempt | Result |
|---|---|
| A register is suspect if anything in the function adds to it | glibc's linker and musl lost sites, for plain tail calls |
| A stored address inside the function counts as a label | A constant among the data passed for one, and glibc 2.41's linker lost its `execve` |

**What is left.** Of 432 builds of six computed `goto`s, by two compilers with various options, four were still patched. In those, clang at `-O0` adds to a label that it has loaded from memory, and passes the sum through the stack.
At that level the room holds only the loads of the call's operands, which follow the label. A sum that another function makes far from the jump is still unseen.

**Cost.** Such programs stay on TCP if the call matters. Saved lists have a new format number. A first search of glibc took 13 ms against 8, on a busy machine.

**Test.** `tests/bugs/loader/indirect_jump_to_a_call_skips_ring_bytes.sh`
