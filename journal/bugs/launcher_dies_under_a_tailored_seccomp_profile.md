# The launcher died under a tailored seccomp profile

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A Go container whose profile listed only its own calls ended with 127, or died of `SIGSYS`.

**Cause.** The wrapper checked the profile only for the trial's calls, and only for killing. The launcher's own start makes some twenty more.

**Fix.** The container is left unchanged unless the profile allows all of those. A refusal with an error counts too. [The entry on entry points](../entry-points.md) has the rule.

**Test.** `tests/bugs/sandboxes/launcher_dies_under_a_tailored_seccomp_profile.py` and `tests/containers/test_entry_points.py`
