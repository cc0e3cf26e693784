# A short pause ended a connection with TCP_USER_TIMEOUT

**Found by.** A model, as an independent tester of release 0.4.0. Release 0.3.0 does not have it.

**How it showed.** `psql` had `keepalives_idle=2`, `keepalives_interval=1` and `tcp_user_timeout=10000`. After 15 s of queries on rings it ran
a slow one, and a migration's blackout of 4 s ended it with `ETIMEDOUT`.

**Cause.** The kernel counts that timeout from the last packet. [An earlier fix](keepalive_ends_busy_connection_after_pause.md) puts the keepalive timer
back on a busy ring, so no packet comes. The timeout was spent before the silence began, and the first lost probe was the last.

**Fix.** The guest takes whichever way outlasts the longer silence. With the timer put back, that is three quarters of the idle period and one interval. With
the kernel's probes, it is the timeout less the idle period. Either way the connection ends at most one idle period sooner than on TCP.

| Option | Why not |
|---|---|
| Send a message over TCP four times in each idle period | It needs a test on the short path, and an end that only reads has none to send |
| Ask the agent for a probe as often | Thousands of loans a second on a host of gRPC servers, and none while the agent is away |
| Raise the timeout by the time spent | The program can read it, and it also bounds retransmission |

**Test.** `tests/bugs/sockets/short_pause_ends_connection_with_user_timeout.py`.
