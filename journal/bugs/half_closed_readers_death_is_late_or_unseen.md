# A half-closed reader's death was late or unseen

**Found by.** A model, which read it in the journal and in the generator of call sequences.

**How it showed.** After a peer had shut down and died, writes went on succeeding until the agent noticed. The `EPIPE` then reached only the
holder that found the loss, and none at all after a hand-over that had waited in vain.

**Cause.** The other direction kept its ring after `shutdown`, and the guest made the `EPIPE` up.

**Fix.** `shutdown` ends both rings, so the kernel sees the writes and sends the reset. See [the journal of endings](../how-connections-end.md).

**Test.** The differential cases `Ending.OfAHalfClosedReaderFailsTheSecondWrite` and
`Ending.OfAHalfClosedReaderBreaksThePipeForAChildForkedEarlier`, and the generated sequences.
