# The wrapper overrode NEARWIRE_SECCOMP_TRIAL=no

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A container that had forbidden the trial of its filter used rings all the same.

**Cause.** The wrapper always appended its own value.

**Fix.** The container's `no` stays. [The entry on entry points](../entry-points.md) has the rule.

**Test.** `tests/bugs/sandboxes/wrapper_overrides_seccomp_trial_no.py`
