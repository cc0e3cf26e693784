# Stalled clients got a server killed for its memory

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** Forty clients that had stopped reading took a server past a limit of 64 MiB that it kept on TCP.

**Cause.** At a ring's first overflow the send buffer was raised to its maximum of 4 MiB, and cgroups are charged for
socket buffers.

**Fix.** The buffer grows only with bursts that the peer has really read. The server's peak is now 30 MiB. The guest
also repeats its request to the agent until it sees the size, so none is lost while the agent is away. See ../upkeep.md.

**Test.** `tests/bugs/memory/stalled_clients_get_server_oom_killed.py`.
