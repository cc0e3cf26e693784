# A reset that had been taken hid a killed writer's bytes

**Found by.** A model, as an independent tester of [the recall](../recall.md). It is in no release.

**How it showed.** A writer was killed with bytes in its ring. The reader asked for `SO_ERROR`, or wrote twice. Its child, or a `splice`, then read a clean end of file without those bytes.

**Cause.** Only the kernel's error stood between such a reader and the end of file, and the kernel reports an error once.

**Fix.** A socket gets a lasting mark with its slot, which only a guest that has seen the ring empty removes. A read that gets 0 from a socket that has closed without a FIN looks at its own ring, or else at that mark,
and gives `ECONNRESET` once. A hand-over looks too.

We did not try to keep the error in the kernel. Six kinds of call can take it, and a mark that is set after the taking would leave a window.

**Cost.** While a parent with an empty ring makes no call, each of its children that reads gets the reset, where on TCP only the first would.

**Test.** `tests/bugs/fork_and_exec/taken_reset_hides_killed_writers_bytes.py`
