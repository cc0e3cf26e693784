# A filter restarted other threads' timeouts

**Found by.** A model, as an independent tester of the fix for threads that sleep as a filter goes in.

**How it showed.** Waits of 3 s lasted 5.5 s when another thread installed a filter. That fix had brought this.

**Cause.** Each call was made again, with its whole timeout.

**Fix.** A wait [goes on with the time that is left](../standing-aside.md). A call with a socket's timeout is left asleep, and begins again only
under a filter for all threads.

**Test.** `tests/bugs/sandboxes/sandbox_restarts_timeouts.py`
