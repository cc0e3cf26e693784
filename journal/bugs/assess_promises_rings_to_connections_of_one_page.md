# `assess` promised rings to connections of one page

**Found by.** A model, in the part of an operator.

**How it showed.** For WordPress and MariaDB, `assess` said that 80% of the bytes would use rings, and 4% did.

**Cause.** It counted any connection of eight segments. The guest offers one that early only until its service has learnt that they do not pay. It also counted connections within one process.

**Fix.** A connection counts if it lasts 2 s or carries 60 messages, and has its ends in two processes. [The forecast's entry](../forecast.md#which-connections-get-rings) has the measurements.

**Test.** `tests/bugs/monitoring/assess_promises_rings_to_connections_of_one_page.py`
