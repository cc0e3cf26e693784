# The linker's error came back for `posix_spawn` and Go

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A launcher with a seccomp filter started a program in a `chroot`, which printed "cannot be preloaded" on its standard error. It
used `posix_spawn` or `system`, or was static or written in Go.

**Cause.** Only the library's `exec` functions left a lost library out of `LD_PRELOAD`.

**Fix.** Both front ends now follow the same rule, and also count `pivot_root` and `setns`. The library's name is blanked in the program's first
environment, which `system` and `popen` pass on. `posix_spawn` gets a copy without it. The loader blanks it in place at `execve`, since a goroutine's
stack has no room for a copy. Left are `execveat` and a raw `execve` with a copied environment under the library, and a `vfork` child that
installs the filter itself. [Another entry](outside_launcher_prints_preload_error.md) has `fexecve`, and launchers in which no code of Nearwire's runs.
[A later fix](unseen_exec_passes_preload_to_launcher.md) replaced this one.

**Test.** `tests/bugs/sandboxes/sandboxed_spawn_prints_preload_error.sh`
