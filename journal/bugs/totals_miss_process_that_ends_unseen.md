# The totals miss a process that ends while no agent runs

A model found it by reading.

**How it showed.** Two programs talked over rings with no agent, and ended. The next agent counted none of their bytes.

**Cause.** A process counts in its own mailbox, which ends with it.

**Fix.** None; this is open. The supervisor could hold every mailbox, but not across its own restart, and that doubles the agent's
descriptors for a figure. No connection is affected. For the same reason the kernel's count of TCP bytes, which is an estimate, is left as
it is.

A program could write its counts somewhere as it exits, but the script's programs are killed, as a crashed VM's are. Counts that survive that must live in a named file, which
every user of the VM could write and nobody would remove.

A later try was to keep a mailbox alive by a name in the agent's store. The kernel refuses both ways for a memfd: `linkat` gives `EXDEV`, and a bind mount `EINVAL`.

**Test.** `tests/bugs/monitoring/totals_miss_process_that_ends_unseen.py`
