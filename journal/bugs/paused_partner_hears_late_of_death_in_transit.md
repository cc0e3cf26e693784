# A paused partner hears late of a death in transit

A model found it, by checking the referee's new excuses. It is open, and is the price of [keeping a living VM's
connections](paused_partner_resets_vm_in_transit.md).

**Cause.** Only the missing VM's silence speaks against it, and a partner with no link cannot ask. The error comes about 1.2 s
after the partner resumes.

**Why it stays.** A VM that lives on a host which has not been told looks the same until then.

`tests/fleet/lookalikes_test.cpp` plays both runs, and the same packets reach the partner's host in each.

**Test.** `tests/bugs/migration/paused_partner_hears_late_of_death_in_transit.py` shows it, and is marked as open.
