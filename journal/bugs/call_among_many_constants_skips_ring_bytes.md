# A call among many executable constants read past ring bytes

**Found by.** A model, while fixing [the related faults](call_that_its_file_does_not_show_skips_ring_bytes.md).

**How it showed.** A program called one of 5 MB of constants that its linker had put in the executable segment. It skipped 1,000 bytes, and gave a clean end of file.

**Cause.** To keep starts short, the search read [at most 4 MiB of constants](call_among_constants_skips_ring_bytes.md) on each side of the code.

**Fix.** It reads them all. Over 4 GiB on one side, which its offsets cannot name, mean TCP. Saved lists have a new format number, since an old one may lack the finding.

We had also tried to take away the right to execute them. A harmless function among constants then crashes. A handler could put the right back, but not in a thread that blocks `SIGSEGV`.

**Cost.** A start with no saved list reads all such constants, as each start of a fresh container does. They count towards its peak resident size, as clean pages of the file, until the search
ends. A start with a saved list reads none. Of the programs and libraries on our test machine, 24 had over 4 MiB, most of them LLVM's or CUDA's. Node and the JVM were not among them.
The search found no call in any of the 17 shared libraries among the 24, so they keep their rings.

| Start, with no saved list | Constants | Before | After | Peak resident size |
|---|---|---|---|---|
| Node, which opens a socket | Under 4 MiB | 241 ms | 240 ms | 55 MiB in both |
| `java -version` | Under 4 MiB | 136 ms | 117 ms | 41 MiB in both |
| Python with `libLLVM-15.so.1` preloaded | 52 MiB | 151 ms | 191 ms | From 113 to 162 MiB |
| Python with `libcublasLt.so.13` preloaded | 299 MiB | 293 ms | 357 ms | From 262 to 561 MiB |
| The same, with that file read from disk | 299 MiB | 933 ms | 1,773 ms | The same |

Each time is the median of 11 alternating runs, or 3 for the last row, on three cores of a busy machine. Differences of up to 30 ms were noise.

The time depends on the constants. With 100 MiB of random bytes a program took 0.02 s. With 16 MiB that held only the two bytes of `syscall`, over and over, it took 13 s.

**Test.** `tests/bugs/loader/call_among_many_constants_skips_ring_bytes.sh`. [A write through `/proc/self/mem`](call_outside_the_searched_code_skips_ring_bytes.md) is still open.
