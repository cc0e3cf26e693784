# A dup2 raced a new descriptor of the guest's

**Found by.** A model, in a stress of its own [fix](dup2_onto_acceptors_copy_fails.md).

**How it showed.** `dup2` onto a high number replaced a listener's copy that was being made there. The `accept` gave `ENOTSOCK`, and
the guest closed the program's descriptor.

**Cause.** A `dup2` between two numbers that the guest did not know took no lock.

**Fix.** In a process with several threads, one onto a free number is made under the process's lock.

**Test.** `tests/bugs/descriptors/dup2_races_guests_new_descriptor.py`.
