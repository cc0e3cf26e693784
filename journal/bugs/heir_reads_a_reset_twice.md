# An heir reads a reset twice

This bug is open. It is the price of [a cure for a false end of file](taken_reset_hides_killed_writers_bytes.md), and release 0.5.0 does not have it.

**Found by.** The generated sequences.

**How it shows.** A parent closes with ring bytes unread, and its child reads them once they are recalled. A reset later fails the child's write, and its next read fails too. TCP gives 0 there.

**Cause.** The mark that says that a ring may have bytes stays on the socket, since nobody that has the socket saw that recall end.

**Attempt.** We let any call that had failed count as the report. The sequences then found an heir whose write took the reset, and whose read then gave a clean end in place of 13 stranded bytes. So we took it out.

**Test.** `tests/bugs/fork_and_exec/heir_reads_a_reset_twice.py`
