# Tickets spoilt another program's answer

**Found by.** A model, as an independent tester.

**How it showed.** A later cgroup program answered `SO_ORIGINAL_DST`, and left the length alone. The call succeeded with an unwritten buffer, even outside Nearwire.

**Cause.** Our program set the length to 0 for every call that the kernel had failed, and the programs after it share that length.

**Fix.** From Linux 5.18 on, the kernel copies nothing back after a failure, so the length stays. Before that it is still set to 0, but not for the errors by which the kernel says that it lacks an option or an entry.
That older case was reasoned, and has not been run.

**Test.** `tests/bugs/networks/tickets_spoil_another_programs_answer.py`
