# A half-closed reader's death was late or unseen

**Found by.** A model, which read it in the journal and in the generator of call sequences.

**How it showed.** After a peer had shut down and died, writes went on succeeding until the agent noticed. The `EPIPE` then reached only the
holder that found the loss, and none at all after a hand-over that had waited in vain.

**Cause.** The other direction kept its ring after `shutdown`, and the guest made the `EPIPE` up.

**Fix.** `shutdown` ends both rings, so the kernel sees the writes and sends the reset. See [the journal of endings](../how-connections-end.md).

**Test.** The differential cases `Ending.OfAHalfClosedReaderFailsTheSecondWrite` and
`Ending.OfAHalfClosedReaderBreaksThePipeForAChildForkedEarlier`, and the generated sequences.

**A wrong test.** The first case failed once on Debian's kernel, and then in about 1 run of 5,000: its second write succeeded. The first byte had gone out on TCP, and had drawn no answer.
A C program with no Nearwire did the same in 26 of 60,000 runs, and in none of 60,000 once the server waited for the ACK of its FIN before it was killed. So the kernel can drop a byte that meets a
dead socket together with that delayed ACK. We infer that the ACK closes the socket on another core just then. The case's server now waits in the same way, its checks are unchanged, and it passed
64,000 runs on rings.

We first blamed the agent's loan of the dying socket, but `TCPAbortOnClose` stayed at 0. Setting `TCP_QUICKACK` on the client did not help.
