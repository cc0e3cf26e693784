# A launcher outside Nearwire passed on the linker's error

**Found by.** A model, while fixing the related faults.

**How it showed.** A static launcher under an inherited filter started a program in a `chroot`, which printed "cannot be preloaded". So did a
launcher with a filter that gave `fexecve` a copied environment.

**Cause.** It did not get the loader, so nothing took the library out of `LD_PRELOAD`. And the library did not see `fexecve`.

**Fix.** The variable goes only to a program that will mind it. A static program that does not get the loader does not get the library either, from
an `exec` or from a container's runtime. A process that may make no call of its own cannot examine the next program. So it passes the library on
only with a new `NEARWIRE_SECCOMP_TRIAL=yes`, without which its descendants stay on TCP anyway.

**Cost.** Such a launcher's children stay on TCP. An assurance that comes a program later than the filter, as in `confine env NEARWIRE_SECCOMP_TRIAL=yes PROGRAM`,
needs `nearwire run` behind it. `filter_on_arguments_loses_wake_up.sh` did that, and its launcher now sets the variable itself. Reading the filter, to learn
whether the next program may be examined, would have kept that chain. But the library does not see every later filter, which could kill it for the look.

**Test.** `tests/bugs/loader/outside_launcher_prints_preload_error.sh`. [One case](unseen_exec_passes_preload_to_launcher.md) remains.
