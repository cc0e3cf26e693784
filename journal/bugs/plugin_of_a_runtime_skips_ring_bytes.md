# A runtime's plugin read past ring bytes

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A plugin of the JVM, Node, Erlang or PHP mapped code with a `syscall`. Its read skipped 1,000 bytes, and gave a clean end of file.

**Cause.** Those runtimes excused all generated code in their process.

**Fix.** Only memory that a known generator asks for itself is excused. See [generated code](../generated-code.md). `tests/raw/test_generated_code.py`
checks that JNA, PHP's compiler, an embedded JVM and a JVM with tcmalloc keep their rings.

**Test.** `tests/bugs/loader/plugin_of_a_runtime_skips_ring_bytes.sh`
