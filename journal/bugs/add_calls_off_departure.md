# A repeated `vm add` called a migration off

A model found it, as an independent tester of release 0.3.0. After `vm depart`, a repeated `vm add` put the VM back on
rings while the hypervisor was copying it, which loses a peer's writes.

**Cause.** The registry reopened a departed VM for any entrance.

**Fix.** Only `vm arrive` ends a departure. `vm add` of the same run stores its addresses and leaves it departed. The
same mistake had two more ways in, since another name or another tenant made the same run look like a new one. Both are
now refused while it is departing.

**Test.** `tests/bugs/migration/add_calls_off_departure.py` shows it.
