# A static program was told about the loader

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** `/proc/self/auxv`, `PR_GET_AUXV` and `readlinkat` of `exe` described `nearwire-loader`, so a multi-call program chose no
applet.

**Cause.** The disguise knew three spellings of one name.

**Fix.** It knows `exe` and `auxv` by their last component and inode, and answers for the vector from the program's own. We did not replace
the kernel's copy with `PR_SET_MM_MAP`, since debuggers find the loader's list of objects through it.

**Test.** `tests/bugs/loader/static_program_sees_loader_in_own_auxv.sh`
