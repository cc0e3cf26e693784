# `ss` omits a departed VM

**Found by.** A model, as a lead.

**How it showed.** A VM that has departed and runs on has no rows in `ss`.

**Cause.** The meter has no gauge for a VM that is away, since another host may be counting its bytes.

**Fix.** A listing makes a gauge that adds nothing to the totals, and ends with its reading. A command that asks several hosts leaves the VM out once it is present on another.

**Test.** `tests/bugs/monitoring/ss_omits_departed_vm.py`
