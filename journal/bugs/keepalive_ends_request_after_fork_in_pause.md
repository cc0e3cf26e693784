# Keepalive ends a request to a paused peer after a fork

**Found by.** A model, as an independent tester of [the fix for such requests](keepalive_ends_request_to_paused_peer.md). This is a case that the fix does not reach.

**How it showed.** A client with nine threads forked every few seconds, and its keepalive gave up after 5 s. Eight of its connections got `ETIMEDOUT` in a pause of 6.5 s.
The same client lost none when it started commands by `vfork`, or none at all. No byte was wrong.

**Cause.** A fork seals the rings, and waits until the agent has set the reader's socket to reset on close. The socket then leaves its slot with nothing in flight.
The agent reports stalls only for running rings, and a socket with no slot has no last byte to resend. Any other seal before the resend should act alike.

**Not fixed.** A fork could resend the last byte of every socket with keepalive whose ring is unread. But before a probe has gone unanswered, a paused reader looks like one that has yet to run.
So each fork of a busy Redis would make many readers copy their bytes out of frozen rings. A fork now [does that for a short keepalive, or for old bytes](short_keepalive_ends_request_after_fork.md).
The script turns keepalive on only after its fork, and still fails. By reading, so does a socket that leaves its slot for an `exec` or to be passed.

**Fix.** [The recall](../recall.md). A fork leaves the ring alone, and the agent recalls a request that has stood still. It is then in flight, as on TCP.

**Test.** `tests/bugs/sockets/keepalive_ends_request_after_fork_in_pause.py`. On plain TCP the connection outlasts the pause.

**An attempt.** We had every fork resend the last byte of each unread ring, with keepalive or without, and the script passed. But a fork then also froze the ring of a healthy reader that had merely not read yet, and sent it a segment.
Every forking server would pay that for each busy connection, and `exec` and passing would still fail, so we did not keep it.
