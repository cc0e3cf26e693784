# A killed supervisor loses the last seconds of the totals

This bug is open. A model found it, as an independent tester. Release 0.3.0 has it too.

**How it shows.** After `SIGKILL` to the supervisor, the totals lack up to 5 s of bytes. They [never fall below](totals_go_backwards.md) a figure that was shown. No connection is affected.

**Cause.** The totals are in a memfd that only the agent holds, and its copy is written every 5 s and at each report. A mailbox is marked as counted before that.

**Why it stays.** More copies narrow the gap and do not close it, and each wakes a thread on a busy host. Marking mailboxes only after the copy would count those bytes twice after a death between the two.
Mapping a file of the state folder would let a stalled or full disk stop or kill the worker, for the sake of a figure.

**Test.** `tests/bugs/monitoring/killed_supervisor_loses_totals.py`, which is expected to fail.
