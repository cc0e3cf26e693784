# A slow exit hid a failed start

**Found by.** A model, by reading.

**How it showed.** The first worker failed, but could not be reaped within 0.1 s. The agent then started workers for ever, where it should have ended with an error.

**Cause.** The supervisor took any such worker for a killed one.

**Fix.** It reads the main thread's exit status from `/proc`.

**Test.** `tests/bugs/agent/slow_exit_hides_failed_start.py`
