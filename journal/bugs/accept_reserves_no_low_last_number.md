# A waiting accept does not reserve a low last number

**Found by.** A model, as an independent tester of [the first fix](waiting_accept_reserves_no_number.md).

**How it showed.** The last free number was a low one. Another thread took it, and the blocked `accept` gave `EMFILE`.

**Cause.** The guest judged how near the limit was by the lowest free number alone.

**Fix.** It also goes by the highest that the program has ever got.

**Test.** `tests/bugs/descriptors/accept_reserves_no_low_last_number.py`.
