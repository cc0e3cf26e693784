# An accept loses the number that was kept for it

This bug is open. It is what remains of [a wider bug](waiting_accept_reserves_no_number.md).

**Found by.** A model, by reading its own fix. Another wrote the script.

**How it shows.** A thread waits in `accept`, its process reaches its limit for the first time, and a client calls. The thread is stopped just after the guest has freed its number, and another thread takes that. The `accept` gives `EMFILE`.

**Why it stays.** `accept` cannot be told which number to use. [An attempt](../accept-at-the-limit.md) cured every wait that begins later, and the cure for this one kept ended channels mapped.

**Test.** `tests/bugs/descriptors/accept_loses_last_number.py`. It used to reach the limit before the wait, which no longer shows the fault.
