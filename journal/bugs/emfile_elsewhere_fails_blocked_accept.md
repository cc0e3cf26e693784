# EMFILE in one thread failed the blocked accepts of others

**Found by.** A model, as an independent tester of that change.

**How it showed.** A thread stayed at the limit for 50 ms, and 7 of 8 blocked accepts gave `EMFILE` with no client calling. No release
had this fault.

**Cause.** They were dislodged to free [one descriptor](sleeping_acceptor_keeps_last_descriptor.md). So they lost the numbers that the
kernel had reserved for them, and began again.

**Fix.** `EMFILE` dislodges nobody. A thread that is dislodged for another reason goes on waiting, whether or not a number is free.

**Test.** `tests/bugs/descriptors/emfile_elsewhere_fails_blocked_accept.py`.
