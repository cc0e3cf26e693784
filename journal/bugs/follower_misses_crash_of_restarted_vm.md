# A follower missed the crash of a restarted VM

**Found by.** A tester, a model.

**How it showed.** In a fleet that follows addresses, a VM restarted while its partner's host lost packets for 0.3 s. The next run's crash gave no error.

**Cause.** A death ends the followers' leases. A follower that got the death and the next run in one update never saw the death as the latest record, and trusted its lease for 15 minutes.

**Fix.** A request holds for one run of the VM. The follower asks again for each other run.

**Test.** `tests/bugs/crashes/follower_misses_crash_of_restarted_vm.py`, and `Following.ADeathThatComesWithTheNextRunDoesNotHideThatOnesCrash`.
