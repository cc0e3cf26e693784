# Keepalive ended a request to a paused peer

**Found by.** A model, as an independent tester of release 0.4.0. Release 0.3.0 has it too.

**How it showed.** Node's HTTP client, with its default keepalive, sent a request to a VM that was paused for 14 s. It got `ETIMEDOUT` after 11 s.
On TCP the request is answered after the pause.

**Cause.** The kernel sends no probe while it has bytes in flight, and it knows nothing of those in a ring. At the write, a paused reader looks like any that has yet to run.
So something must look again later, and send a byte over TCP.

**Fix.** A process with keepalive says so in its channel. Once a second the agent reads the slots of such channels, and tells the writer if its reader has unread bytes and has read none since the last look.
The writer asks its kernel about each socket with such bytes. If a probe is unanswered, and nothing has been heard since the last write, it ends the rings and sends their last byte over TCP, as it does before a socket changes hands.
A peer that has answered a probe since the write would have acknowledged the request, so keepalive still ends that connection, as on TCP.

| Other option | Why not |
|---|---|
| The writer looks by itself | Each sleep after a write would need a timer, and a list of the sockets to look at. Go and Node set keepalive on every socket |
| Turn keepalive off while bytes are unread | Two system calls for each message, and a writer that only waits would never turn it on again |
| The agent lists the sockets with unanswered probes | That is a walk of the machine's connections for each VM, which [the fleet has stopped making](../whose-connections-to-check.md) |
| The agent borrows the writer's socket, and turns `SO_KEEPALIVE` off and on | A loan within each idle time, a race with the program's own `setsockopt`, and no end to the wait |

**Cost.** We had ruled out a look at every ring as too dear, without measuring it. These are the milliseconds that the agent's loop ran in each second, beside [an idle mesh](../alternatives/remaining-faults/README.md) of 20,736 channels with one connection each.
Each build ran once, for three spans of 10 s, on two busy cores. We did not measure a busy mesh.

| | Before | After |
|---|---|---|
| No keepalive | 15.7, 13.9, 14.7 | 17.9, 15.3, 16.1 |
| Keepalive at both ends | 15.8, 15.1, 13.8 | 23.1, 20.1, 17.9 |

The agent's other tour of the channels comes every 5 s, and two of those would take nearly all of Node's 11 s. So this one is separate.

**A fault of the first version.** It ended the rings and then resent. Ending them asks the agent to make the unread bytes safe, and an agent that ran at once let the socket leave its slot first, with nothing in flight.
The test failed once in ten runs on one core. In a harsher arrangement nearly every socket stayed so. The socket now keeps its slot until it has resent. All 36 sockets then had their byte in flight there, and the test passed 30 runs, five at a time on one core.

**What is left.**

- It takes up to 2 s, and needs the agent, and a thread of the writer that waits on a ring or in `poll` or epoll, or makes a socket call. Otherwise the error comes as before.
  So it does while a read of that socket is in the kernel.
- A request that was unread when the pause began counts as in flight too, unless a probe was answered in between. TCP would have had it acknowledged, and would give up sooner.

**Test.** `tests/bugs/sockets/keepalive_ends_request_to_paused_peer.py`. The first script's keepalive gave up after 3 s, and it passed six runs of six. That left a busy machine only a second, so the present one allows 9 s.
It adds `select`, epoll and the connection that must still time out, and gives plain TCP's results.

We also paused a VM four times for 6 s under six clients, whose keepalive gave up after 4 s. Each sent 4 bytes to 2 MB in four writes, at random times. All 24 echoes came whole, and each connection was on rings again before the next pause.

**An independent test.** A model that had not written the fix ran 84 connections with checked echoes through 22 pauses of 1 to 12.5 s, about 470,000 exchanges in all.
The clients were Go (against Go and Redis, with requests of up to 3 MB), Node's HTTP client, and threaded Python that forked or started commands.
Python waited in `recv`, with `MSG_WAITALL`, `MSG_PEEK` and timeouts, and in `poll`, `select` and epoll. Some servers were slow, or forked.
Three pauses had a migration in them, and one a killed agent. No byte was wrong, no wait ended early, no client used more than 0.12 s of CPU time in a pause, and all connections that lived came back to rings.

- [A fork during the pause](keepalive_ends_request_after_fork_in_pause.md) still lets keepalive end the connection.
- A Node server with its own keepalive of 11 s reset its clients after a pause of 12.5 s. It did so with no agent too, since a paused namespace's timers run on.

No model had the taking of the last byte beside a running reader. `tests/model/last_byte.pml` now does, and finds each of five planted bugs. It leaves out deaths and the agent's seal.
