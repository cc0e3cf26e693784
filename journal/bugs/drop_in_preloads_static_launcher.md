# The drop-in gave a static launcher `LD_PRELOAD`

**Found by.** A model, as the one supported way into [a wider fault](unseen_exec_passes_preload_to_launcher.md).

**How it showed.** A socket-activated service started a static launcher, which entered a `chroot`. Each client got the linker's complaint before its answer.

**Cause.** A guest leaves the variable out for a static child that gets no loader. The drop-in set it for every service.

**Fix.** `prepare-service` asks the same `Route` about each `ExecStart`, and logs that such a service needs `nearwire run --`. A dynamic program
that a static one starts used to get rings by inheritance, and now needs that prefix too. A bare name is looked up in `ExecSearchPath`, which the first fix missed.

**Test.** `tests/bugs/services/drop_in_preloads_static_launcher.py`
