# A late reset read as an end of file, if the agent missed the dump

**Found by.** A model, as what [the flag for an unread reset](../resets-through-a-dump.md) leaves. Release 0.5.0 guessed right here, for a socket that was neither shared nor shut down.

**How it showed.** A VM departed without `--images`, and a peer then reset a connection. The agent stood still while CRIU dumped the program, which read a clean end of file after the restore.

**Cause.** CRIU loses the error, and nobody has flagged the socket. No fence keeps such a reset out, since a plain departure may last as long as a hypervisor's copy.

**An attempt.** We [built a queue](../alternatives/queued-resets.patch) in place of the fence. From the departure on, nftables holds each reset until the agent has flagged its socket
and has seen that nobody traces the holder. That needs no luck, and the script passed. We did not keep it, for what it cost on Debian's kernel under emulation, on a busy machine:

| A departed VM with 2,000 connections | Without the queue | With it |
|---|---|---|
| Time until a reset is read, seven resets | 3 to 35 ms | 186 to 381 ms, since the agent searches the descriptors |
| The same while the agent is stopped | 2 ms | No error in 5 s. A crashed peer's resets would wait too, which breaks the promise of 2 s |
| The script, with the agent killed before the reset | Not run | A clean end of file still, since the queue goes with its owner |

A queue that outlasted the agent would drop every reset until the agent came back. The queue also needs `nft_queue`, which some kernels lack, and it cannot hold a timeout.

**Fix.** The departure flags every established socket too, and a second option says that it was open then. Until a holder shuts such a socket down, only an error can close it.
So a read reports a reset if the socket is closed with no error of its own, and its counters are those of one that CRIU has restored closed. A shutdown, an end of file and any error clear the flags.
Unlike the guess of 0.5.0, this goes with the socket to any holder, and it needs no agent during the dump. A call from CRIU would not do, since it runs that script only if it dumps the network namespace too.

**What it costs.** A departure sets two options on each connection, and a shutdown reads one. `getsockopt` shows `SO_NO_CHECK` and `SO_BROADCAST` as set from then on.
A whole stream reads a reset in place of its end, if the peer's FIN and a reset behind it both come in that time, the program has met neither, and the agent misses the dump.

**What is left.** [A half-closed connection](half_closed_reset_in_unseen_dump_reads_as_eof.md).

**Test.** `tests/bugs/migration/late_reset_in_unseen_dump_reads_as_eof.py`
