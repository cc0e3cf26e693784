# Other processes see the loader

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A static program's `/proc/PID/exe` named the loader, and its running file could be opened for writing.

**Cause.** The kernel executed the loader.

**Not fixed.** `PR_SET_MM_EXE_FILE` gave `EPERM` without privilege, and the kernel also wants the old file unmapped first. Nothing else sets that link
or refuses the write.

**Test.** `tests/bugs/programs/N123_others_see_the_loader.sh` is expected to fail.
