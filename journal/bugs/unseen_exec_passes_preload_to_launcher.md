# An unseen `exec` gave a static launcher `LD_PRELOAD`

**Found by.** A model, while fixing [the related fault](outside_launcher_prints_preload_error.md).

**How it showed.** A dynamic program with no thread or socket executed a static launcher by a `syscall` of its own. The launcher started a program in a
`chroot`, which printed "cannot be preloaded". It is the same if the user gives that launcher the variable.

**Cause.** No code of Nearwire's sees that `exec`, or runs after it.

**Earlier attempts.** glibc's linker complains of any library in that variable that it cannot load. We tried a path, a bare name, `$LIB`, `$ORIGIN` and `LD_AUDIT`, and it complained of each.

**Fix.** The variable need not name the library while a program runs. The library and the loader write colons over the name as they start, and a linker takes those for an empty list. Each `exec` that Nearwire sees
looks at the library and the next program, and puts the name back in their place. A second variable could have carried that wish too, but `env -u LD_PRELOAD` and nginx's `env LD_PRELOAD;` would then have stopped working.

A process with a filter used to follow its changes of root, to guess whether the library was still there. That is gone: with a new assurance it looks, and without one it passes nothing.
A user who gives a static launcher the library's path by hand can still get the complaint.

**Cost.** `printenv LD_PRELOAD` shows colons. The children of an unseen `exec` stay on TCP.

**Test.** `tests/bugs/loader/unseen_exec_passes_preload_to_launcher.sh`
