# A late reset reads as an end of file, if the agent misses the dump

This bug is open.

**Found by.** A model, as what [the flag for an unread reset](../resets-through-a-dump.md) leaves. Release 0.5.0 guessed right here, for a socket that was neither shared nor shut down.

**How it shows.** A VM departs without `--images`, and a peer then resets a connection. The agent stands still while CRIU dumps the program, which reads a clean end of file after the restore.

**Cause.** CRIU loses the error, and nobody has flagged the socket. No fence keeps such a reset out, since a plain departure may last as long as a hypervisor's copy.

**An attempt.** We [built a queue](../alternatives/queued-resets.patch) in place of the fence. From the departure on, nftables holds each reset until the agent has flagged its socket
and has seen that nobody traces the holder. That needs no luck, and the script passed. We did not keep it, for what it cost on Debian's kernel under emulation, on a busy machine:

| A departed VM with 2,000 connections | Without the queue | With it |
|---|---|---|
| Time until a reset is read, seven resets | 3 to 35 ms | 186 to 381 ms, since the agent searches the descriptors |
| The same while the agent is stopped | 2 ms | No error in 5 s. A crashed peer's resets would wait too, which breaks the promise of 2 s |
| The script, with the agent killed before the reset | Not run | A clean end of file still, since the queue goes with its owner |

A queue that outlasted the agent would drop every reset until the agent came back. The queue also needs `nft_queue`, which some kernels lack, and it cannot hold a timeout.

**What is left to try.** CRIU could call us when it has frozen the processes, but it runs that script only if it dumps the network namespace too.

**Test.** `tests/bugs/migration/late_reset_in_unseen_dump_reads_as_eof.py` is expected to fail. Its control has a running agent.
