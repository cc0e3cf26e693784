# The drop-in preloaded what a hardened service could not load

A model found it, as an independent tester of the fixes to the drop-in. With `NoExecPaths`, or a `PrivateTmp` that hid
the installation, the dynamic linker's complaint went into each client's stream.

**Cause.** The helper looked only at `RootDirectory` and `RootImage`. systemd has many more ways to hide a file.

**Fix.** The drop-in runs a probe inside the unit's own sandbox, which maps the library. The helper reads the probe's
exit status from systemd, and preloads only after a success.
Success is the status 100: a first try used 0, which systemd also reports for a command that it cannot execute.

**Test.** `tests/bugs/services/drop_in_preloads_what_a_hardened_service_cannot_load.py` shows it.
