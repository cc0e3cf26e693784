# After an uninstall, `system` put the linker's complaint into a stream

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** An inetd-style service with no socket of its own ran commands by `system` or `popen`. After an orderly uninstall, each one sent its client `ERROR: ld.so: object ... cannot be preloaded`.

**Cause.** Those functions execute by calls inside libc, which were not redirected yet, and the environment still named the library.

**Fix.** [The name is no longer there](unseen_exec_passes_preload_to_launcher.md). So that such commands keep their rings, `system`, `popen` and `execveat` start the redirection.
An uninstall also removes the variables that the drop-in wrote for running services, after the mark, whatever the prefix.

**Test.** `test_a_library_that_has_gone_is_left_out` in `tests/raw/test_routes.py`
