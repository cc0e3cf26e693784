# A read gave `EAGAIN` just after `poll` had shown bytes

**Found by.** A model, as tester of the record. It had been seen before, and never traced.

**How it showed.** A server with a send buffer of 4 KiB answered with a header and a long body. On 7 to 12% of requests, its client's read failed behind `POLLIN`. Default buffers showed it once in 25,000 connections.

**Cause.** A read waits a moment for bytes that are being recalled. So that no peer can stall an event loop, a channel has 500 such naps a second, and honest recalls used them up.
Besides, a read looked for a recall and then for a frozen ring, and did not wait at all if the writer froze it in between.

**Fix.** A wait that gets its bytes is charged an eighth of its naps, and nothing for the first seven. The read looks at the frozen ring first, so a later freeze makes it begin again.

| Other option | Why not |
|---|---|
| Charge nothing for a wait that succeeds | A peer could then hold a reader for 50 ms at every recall |
| Read the frozen bytes in place, and drop them when they come | Another holder could read them a second time |

**What is left.** A read still fails if the writer stands still in its recall for over 50 ms, or [if the link is down](readable_bytes_vanish_with_the_link.md).

**Test.** `tests/bugs/sockets/read_after_poll_gives_eagain.py`.
