# Waiting acceptors took the top descriptor numbers

A tester of the fixes, a model, found it. With ten files open and 32 threads in `accept`, `F_DUPFD` from 1,000 gave `EMFILE`.

**Cause.** [A waiting accept reserves a number near the limit](accept_reserves_no_low_last_number.md), and the highest number that the program had ever had decided what was near.

**Fix.** A high number counts only while the program also holds the number at which the margin begins. A hole just there still leaves a low last number unreserved.

**Test.** `tests/bugs/descriptors/high_dupfd_fails_beside_acceptors.py`.
