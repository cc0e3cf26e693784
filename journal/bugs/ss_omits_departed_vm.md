# `ss` omits a departed VM

**Found by.** A model, as a lead.

**How it shows.** A VM that has departed and runs on has no rows in `ss`.

**Cause.** The meter has no gauge for a VM that is away, since another host may be counting its bytes.

**Not fixed.** No cure has been built. A reading that adds nothing to the totals should do.

**Test.** `tests/bugs/monitoring/ss_omits_departed_vm.py`, which is expected to fail.
