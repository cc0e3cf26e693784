# Programs with their own ASan options, FS or GS died

**Found by.** A model had read it in the code, and another, as an independent tester of release 0.3.0, showed it.

**How it showed.** A GCC AddressSanitizer build that defines `__asan_default_options` did not start. A program that set FS, or GS under the
loader, by an instruction crashed in its next call.

**Cause.** The program's definition hid the library's, which turns off the check that the sanitizer comes first. The entries find each
thread through those registers.

**Fix.** Where its definition is hidden, the library blanks its own name in the linker's list, and the sanitizer skips it as it does the
vDSO. The search for sites also finds `wrfsbase` and `wrgsbase`. The loader then executes the program plainly, and the library stands aside.

**Test.** `tests/bugs/loader/N117_asan_options_and_segment_registers.sh`
