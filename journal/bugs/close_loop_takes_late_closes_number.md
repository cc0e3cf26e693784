# A loop of closes takes the number of a late close

This bug is open. It is what remains of [a wider bug](close_range_takes_late_closes_number.md).

**Found by.** A model, as a tester of that fix.

**How it shows.** One thread is stopped as it closes a socket with `SO_LINGER`. Another closes each higher number and opens files, and the first then closes one of those.

**Cause.** The guest's copy of the socket has no entry in its table, so a `close` of that number goes straight to the kernel.

**Why it stays.** No fix was built.

**Test.** `tests/bugs/descriptors/close_loop_takes_late_closes_number.py`
