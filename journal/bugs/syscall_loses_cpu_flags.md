# A redirected call lost the CPU's flags

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A Rust program that wrote through rustix sent the first 512 bytes of each message, and exited with 0.

**Cause.** The kernel keeps the arithmetic flags across `syscall`, and rustix tells the compiler so. Stubs and entries change them.

**Fix.** A site is patched only if every path from it sets the flags before it reads them (`flags_are_dead` in
`src/front/common/listing.cpp`). Otherwise the process stays on TCP. See [the entry on safe sites](../safe-sites.md).

**Test.** `tests/bugs/loader/syscall_loses_cpu_flags.sh`, and `Sites.AreLeftAloneIfTheFlagsAreReadAfterTheCall`. The decoder's view of
flags is compared with Zydis on real code and random bytes.
