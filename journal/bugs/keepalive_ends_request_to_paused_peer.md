# Keepalive ends a request to a paused peer

**Found by.** A model, as an independent tester of release 0.4.0. Release 0.3.0 has it too.

**How it showed.** Node's HTTP client, with its default keepalive, sent a request to a VM that was paused for 14 s. It got `ETIMEDOUT` after 11 s.
On TCP the request is answered after the pause.

**Cause.** The kernel sends no probe while it has bytes in flight, and it knows nothing of those in a ring. So it does what TCP does when the pause begins
just after the request has arrived. The error is visible, and no byte is wrong.

**Fix.** None, and the bug is open. At the write, a paused reader looks like any that has yet to run. So something must look again later, and send a byte over TCP.

| Who | Why not |
|---|---|
| The writer | Each sleep after a write would need a timer, and a list of the sockets to look at. Go and Node set keepalive on every socket |
| The agent | It is not told of a pause, and would have to look at every ring twice a second. It cannot write to the stream |
| Nobody: turn keepalive off while bytes are unread | Two system calls for each message, and a writer that only waits would never turn it on again |

**Test.** `tests/bugs/record/keepalive_ends_request_to_paused_peer.py`.
