# A loop of closes took the number of a late close

It was what remained of [a wider bug](close_range_takes_late_closes_number.md).

**Found by.** A model, as a tester of that fix.

**How it showed.** One thread was stopped as it closed a socket with `SO_LINGER`. Another closed each higher number and opened files, and the first then closed one of those.

**Cause.** The guest kept a copy of such a socket, so as to linger with no lock held. That copy could have no entry in its table, since a close frees its number before it lingers.

**Fix.** A mapping keeps the socket open in place of a copy. TCP has had `mmap` since Linux 4.18, and the last `munmap` lingers as a `close` would, after it has let go of the address space's lock.
It needs no number, so it also works at the descriptor limit, and a forked child does not inherit it. The threads' records of late closes are gone, with the searches of them in `close_range` and `dup2`.

**The price.** If the kernel refuses the mapping, the close lingers under the lock, as it did when no number was free. By reasoning only, CRIU would refuse a process that is frozen in the few system calls for which the mapping exists.

**Test.** `tests/bugs/descriptors/close_loop_takes_late_closes_number.py`. It and the wider bug's script stop the thread before its last system call, which is now `munmap`.
