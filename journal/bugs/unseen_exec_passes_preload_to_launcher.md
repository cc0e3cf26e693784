# An unseen `exec` gives a static launcher `LD_PRELOAD`

**Found by.** A model, while fixing [the related fault](outside_launcher_prints_preload_error.md).

**How it showed.** A dynamic program with no thread or socket executed a static launcher by a `syscall` of its own. The launcher started a program in a
`chroot`, which printed "cannot be preloaded". It is the same if the user gives that launcher the variable.

**Cause.** No code of Nearwire's sees that `exec`, or runs after it.

**Not fixed.** glibc's linker complains of any library in that variable that it cannot load, and nothing silences it. Redirecting every program's calls
as it starts would add 0.7 ms to each start, and would not help where the variable comes from outside.

From the launcher to the linker in the `chroot`, only the variable's value is Nearwire's. We tried a path, a bare name, `$LIB`, `$ORIGIN` and `LD_AUDIT`, and the linker complained of each.
A value that it accepts must name a file in every possible root, and so cannot name the library. No fix is possible for that way in, and none is left untried.
`nearwire run --` before the launcher avoids it, and the drop-in [no longer gives such a launcher the variable](drop_in_preloads_static_launcher.md).

**Test.** `tests/bugs/loader/unseen_exec_passes_preload_to_launcher.sh` is expected to fail.
