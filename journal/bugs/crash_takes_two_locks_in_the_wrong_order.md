# A crash took two locks in the wrong order

**Found by.** ThreadSanitizer, in a run of the whole CI. No deadlock was seen.

**Cause.** Since [a dead VM's remains are told](../what-a-dead-vm-leaves.md), `Sweeper::note_crash` took the lock on the sweeps' callbacks while its caller held the monitor's. A sweep takes them in the other order.

**Fix.** `note_crash` takes no such lock. That lock only guards against the Sweeper's destructor, which cannot run beside one of its calls.

**Test.** The thread stage of `make sanitize`, which reported it. Its tests passed and only the reports failed it, so we overlooked it in an earlier run.
