# A stop killed a program whose write was being finished

**Found by.** A model, as an independent tester of the front end's fixes.

**How it showed.** `SIGSTOP` and `SIGCONT` killed a program under an allow-list, whose long write had been under way as that went in.

**Cause.** The write waited in the guest's `ppoll`, which the kernel makes again after a stop.

**Fix.** [The rest of the write](../standing-aside.md) is now one call, which a stop ends with its count. If it has moved no byte yet, the kernel
still [makes it again](stop_kills_sandbox_in_rest_of_call.md) under the filter.

**Test.** `tests/bugs/sandboxes/stop_kills_sandbox_with_evicted_thread.py`
