# The drop-in's probe ran outside the service's sandbox

A tester, a model, found it by reading the drop-in. A server that starts a command for each connection gave every client the linker's
complaint ahead of its answer, if its unit hid the library and had `RootDirectoryStartOnly=` or `PermissionsStartOnly=`.

**Cause.** [The probe](drop_in_preloads_what_a_hardened_service_cannot_load.md) is an `ExecStartPre`, which those settings run outside the sandbox.
systemd has no other kind of command that they leave inside.

**Fix.** Such a unit gets the library only if it has no setting that can hide a file, and Nearwire is under `/usr` or `/opt`.
Otherwise the log asks for `nearwire run --`, which looks from inside. Refusing all such units would have been simpler, but older units
often have `PermissionsStartOnly=` beside a sandbox that hides nothing of ours.

**Test.** `tests/bugs/services/drop_in_probe_misses_start_only_chroot.py`.
