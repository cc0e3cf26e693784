# A child's loan stayed in its parent's receive buffer

**Found by.** A model, as an independent tester of [showing progress](../showing-progress.md). It is in no release.

**How it showed.** A slow reader with `SO_RCVBUF` of 60,000 forked a child that read too. The parent's buffer then stayed at 1.6 to 8.7 MB, in 7 of 72 random runs.

**Cause.** The parent took any size past its own loan for the kernel's tuning.

**Fix.** A locked buffer is not tuned, so a holder with a loan takes all of it back.

**What is left.** A parent that has lent nothing itself knows no earlier size, and keeps what a child lent and did not take back. That is up to 2 MiB.

**Test.** `tests/bugs/sockets/childs_loan_stays_in_parents_buffer.py`.
