# The search of generated code slowed Ruby and LuaJIT

**Found by.** A model, as an independent tester. Release 0.3.0 did not have it.

**How it showed.** With one socket open, `rdoc` on Ruby 4 with YJIT took 10.0 s of CPU time in place of 2.8 s. A loop that kept LuaJIT compiling was 2.5 times slower.

**Cause.** Both make their whole area executable again after each compilation, and [all of it was searched](../generated-code.md) each time, up to 4 MiB.

**Fix.** Both are known generators now, since their source has no `syscall`. On busier cores `rdoc` then took 4.6 s against 4.7 s (medians of three). A Ruby with over 4 MiB of
code keeps its rings too, which it had lost. Ruby 3.1 still stays on TCP with `--yjit`, since it maps 256 MiB before the library sees any call.

Searching only the pages that have been writable would help any compiler. But it needs a record of every change to their mappings, and a mistake there would lose bytes.

**Test.** `tests/raw/test_generated_code.py` gives each of the two more code than can be searched, and expects rings.
