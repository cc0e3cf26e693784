# A reset between two moves is restored as an end of file

**Found by.** A model, as an independent tester.

**How it shows.** CRIU moves an idle client. Its server aborts, and CRIU moves the client again. A socket that is shared or shut down then reads a clean end of file, as it would without Nearwire.

**Cause.** CRIU loses a pending error, so [the guest notes it](restore_confuses_reset_and_end.md) as it lets go of its agent. A restored process that has made no socket call has no agent to let go of, and the second departure does not rouse it.

**Attempt.** [We built](../alternatives/remaining-faults/README.md) a bit by which such a process tells the agent that it can still be roused. The script passed in its one run.
It is not in the product, because no other test has run with it. By reading, a process that is stopped or cannot be roused would then count as tied to its agent, which holds up a checkpoint that works today.

**Fix.** The guest's note is gone. [The agent flags the socket itself](../resets-through-a-dump.md), and only if a read would give an error.

**Test.** `tests/bugs/migration/reset_between_two_moves_is_restored_as_eof.py`
