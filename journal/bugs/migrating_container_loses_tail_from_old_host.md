# A migrating container lost a tail from a host of 0.4.0

**Found by.** A model, as a tester of [an earlier fix](departed_partner_hears_late_of_crash.md).

**How it showed.** A container in its blackout was reset after 135,000 of 2,000,000 bytes, when its peer exited on a host with release 0.4.0.

**Cause.** That fix relied on the host's word that the dead kernel delivers, which that release never gives.

**Fix.** For a departed container, a death counts only once its host has said that no bytes remain. Both releases answer that question. Otherwise the error waits for the arrival, or for 3 minutes.

**Test.** `tests/bugs/upgrades/migrating_container_loses_tail_from_old_host.py`
