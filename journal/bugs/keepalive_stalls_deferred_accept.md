# A keepalive stalls a deferred accept

This bug is open. A model found it, as what is left of [another](keepalives_stall_unfinished_handshake.md), whose entry has the cause.

**How it shows.** A server with `TCP_DEFER_ACCEPT` has taken a dead VM's address. A client has connected and sent nothing when its agent doubts the connection, as after a reload.
On Linux 6.15 or later, its request then waits until the server repeats its SYN, which is when the deferral is over. No byte is lost.

**Fix.** None was built. We weighed three.

| Option | Why not |
|---|---|
| Acknowledge too little, as [where routes fork](question_ignores_ports_and_cgroups.md) | A deferring server then never answers, and a VM whose `lo` is down would miss its reset |
| Send a bare ACK, which ends the handshake | With SYN cookies, it would make a socket without the client's window scale |
| Ask the peer's agent before the first keepalive | It delays a crash's error by some tenths of a second. It is the likeliest cure |

**Test.** `tests/bugs/crashes/keepalive_stalls_deferred_accept.py` is expected to fail, though not on older kernels.
Its first control only left the reload out, and showed the bug in 11 of 24 runs: within seconds of the death, the agent doubts such a connection anyway.
