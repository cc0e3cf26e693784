# The tenants of 0.5.0 must be converted

This never was a released fault. The stored form has changed, and the script guards its conversion. See [declared tenants](../declared-tenants.md).

**Test.** `tests/bugs/upgrades/tenants_of_0_5_0_are_lost.py`
