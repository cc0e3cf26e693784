# The linker's error came back under a seccomp filter

**Found by.** A model, as an independent tester of the fixes that followed release 0.3.0.

**How it showed.** A launcher that called `chroot` and installed a filter still passed `LD_PRELOAD` on.

**Cause.** Under a filter the library makes no call of its own, so it could not look for itself.

**Fix.** It looks just before the filter is installed, and takes itself for lost after any later `chroot`. Its `exec` functions then leave
it out, with no call. [A later fix](sandboxed_spawn_prints_preload_error.md) has `posix_spawn`, and Go and static launchers.
[Another](unseen_exec_passes_preload_to_launcher.md) replaced both.

**Test.** `tests/bugs/sandboxes/sandboxed_chroot_child_prints_preload_error.sh`
