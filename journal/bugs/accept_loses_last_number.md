# An accept loses the number that was kept for it

This bug is open. It is what remains of [a wider bug](waiting_accept_reserves_no_number.md).

**Found by.** A model, by reading its own fix. Another wrote the script.

**How it shows.** A process is at its limit, and a client calls. The accepting thread is stopped just after the guest has freed its number, and another thread takes that. The `accept` gives `EMFILE`.

**Why it stays.** No fix was built. `accept` cannot be told which number to use. It may also sleep, so other threads cannot be made to wait for it.

**Test.** `tests/bugs/descriptors/accept_loses_last_number.py`
