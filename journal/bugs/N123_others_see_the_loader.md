# Other processes see the loader

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A static program's `/proc/PID/exe` named the loader, and its running file could be opened for writing.

**Cause.** The kernel executed the loader.

**Not fixed.** `PR_SET_MM_EXE_FILE` gave `EPERM` without privilege, and the kernel also wants the old file unmapped first. So each process would need a private copy of the
loader's 440 KiB, with no name for profilers, and the disguise would stay for those without the privilege. A trial of that could not be finished, since the machine refused the call
even to root.

**Test.** `tests/bugs/loader/N123_others_see_the_loader.sh` is expected to fail.

**The kernel's source** agrees. After `exec`, only `replace_mm_exe_file` changes that link and bars writes to the new file. It gives `EBUSY` while the old file is mapped, and `prctl` asks for a capability first. So a loader cannot cure this for an ordinary process.
