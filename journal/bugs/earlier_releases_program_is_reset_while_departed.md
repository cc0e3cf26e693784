# A running program of 0.3.0 finds no agent while its VM is departed

This bug is open.

**Found by.** A model, as an independent tester.

**How it shows.** After an upgrade, such a program has ring bytes unread. Between `vm depart` and the VM's arrival it executes a program outside
Nearwire, and the connection is reset. That is [a bug of 0.3.0](departed_vm_exec_resets_connection.md).

**Cause.** Half of that fix is in the guest, which tries a second address. The first must be free for the VM's next host.

**Why it stays.** The source could keep the first address for as long as the VM has such a program. But those exist in the middle of an upgrade,
when the next host may still run 0.3.0, which refuses an arrival if the address is taken. Lending it only in turns makes that rarer, and no safer. A failed
migration is worse than this reset, which 0.3.0 has too.

**What users can do.** Restart the program, as the upgrade's steps say.

**Test.** `tests/bugs/upgrades/earlier_releases_program_is_reset_while_departed.py`, which is expected to fail.

That was with 0.3.0, which is no longer served. The script now runs with 0.4.0, where the bytes arrive.

Since [the recall](../recall.md) no agent hands bytes back. The script now runs with 0.5.0 and a drain, and accepts a reset in place of the bytes, as the changelog says.
