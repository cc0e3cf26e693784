# Generated code read past ring bytes

**Found by.** A model had read it in the code, and another, as an independent tester of release 0.3.0, showed it.

**How it showed.** A `read` made by code in anonymous memory skipped 1,000 bytes, and gave a clean end of file.

**Cause.** Only files were searched, and this code is written after its memory is mapped, so no search could see it.

**Fix.** Writable or shared executable memory keeps the process on TCP, unless a known generator asks for it. Other generated code is
searched. [The entry on generated code](../generated-code.md) has the rule, and what remains.

**Test.** `tests/bugs/loader/N102_generated_code_skips_ring_bytes.sh` and `tests/raw/test_generated_code.py`
