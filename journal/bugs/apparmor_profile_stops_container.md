# A container with its own AppArmor profile did not start

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** Under a profile that was written for its program, the container ended at once.

**Cause.** The profile did not let the launcher execute the program.

**Fix.** A container with any profile but an engine's default is left unchanged, since the library could be denied too. [The entry on entry points](../entry-points.md) has the rule.

**Test.** `tests/bugs/sandboxes/apparmor_profile_stops_container.py`
