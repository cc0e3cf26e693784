# A handler ran on the spare stack

**Found by.** A model, as an independent tester of the changes since release 0.3.0, which does not have this fault.

**How it showed.** After a program had installed a seccomp filter, a handler that needed over 128 KiB died of `SIGSEGV`. So did the Boehm
collector.

**Cause.** The guest gave the program its signals back while another thread still slept on its spare stack, so that thread's next handler
ran there.

**Fix.** `guest::block` goes back to the program's stack for its `syscall`. Keeping the guest's handler was rejected, since it makes calls that
the filter may kill for. Other threads are now also [got out of the guest](../standing-aside.md) before the signals are given back.

**Test.** `tests/bugs/signals/handler_runs_on_spare_stack.sh`
