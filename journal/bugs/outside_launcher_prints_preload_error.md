# A launcher outside Nearwire passes on the linker's error

**Found by.** A model, while fixing the related faults.

**How it showed.** A static launcher under an inherited filter started a program in a `chroot`, which printed "cannot be preloaded".

**Cause.** It did not get the loader, so nothing took the library out of `LD_PRELOAD`.

**Not fixed.** Nothing of Nearwire's runs there, and as a container's first process nothing has run before it either. Taking the variable from every
such launcher would leave its children no way back to rings. [The other cases](sandboxed_spawn_prints_preload_error.md) are fixed.

**Test.** `tests/bugs/programs/outside_launcher_prints_preload_error.sh` is expected to fail.
