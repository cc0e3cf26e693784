# Slow hosts stopped crash detection everywhere

**Found by.** A model, as tester, with 300 real agents of which 30 had slow links.

**How it showed.** After the first crash, further crashes gave next to no errors.

**Cause.** Every agent probed a late host, so it stayed late. Every agent then counted itself overloaded, and withheld all verdicts.

**Fix.** Only a host's observers probe it, and [alarms travel in rations](../alarms.md). That entry lists what is still late.

**Test.** `fleet_slow_hosts`, whose bounds on packets and on the time to calm [were loosened](../tests-changed-for-the-limits.md) after it failed.
