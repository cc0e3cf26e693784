# A crash could take unread bytes from their reader

**Found by.** One failure of `fleet_crashes` in a whole run. A partner that had peeked at its peer's last words got `ECONNRESET` in their place.

**How it showed.** A VM crashed with bytes unread in one of its rings. In 6 of 52 runs the reader got the error at once, where TCP first gives what it has queued.

**Cause.** At a VM's end the agent seals its channels, and on another thread aborts its sockets. If the seal came first and the writer had yet to exit, its bytes were [recalled](../recall.md) into a link that was gone.
I first took the window for the whole time until the writer's exit. But with that held at 0.1 s, only one run in four failed, and a trace showed that the socket had as a rule been aborted already.

| Option | Verdict |
|---|---|
| Count the ended VM's processes as dead | One may live on. Its reader could then migrate with a copy of bytes that the writer later sends again |
| Let the reader take frozen bytes after a crash | It has left the slot by then |
| Recall only if the link is up | The quick look at a link is out of date, and the true one waits for the lock on links |
| **Put off that recall until the process ends, for 0.4 s at most** | Chosen. The reader can take the bytes from the sealed ring meanwhile, and an aborted socket is not recalled. None of 40 runs failed, with a limit of 0.8 s. A reviewer found that too near the seal's own second |

A recall that begins after the link has gone and before the VM's end is known is still [an open bug](readable_bytes_vanish_with_the_link.md). By reading, so is one from a dead writer's child, which is not put off.

**Test.** `tests/bugs/crashes/crash_drops_unread_ring_bytes.py`. It cannot force the race, so it makes 12 runs.
