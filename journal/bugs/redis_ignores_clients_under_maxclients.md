# Redis ignored clients under its `maxclients`

**Found by.** A model, as an independent tester.

**How it showed.** With 80 client processes on rings, Redis accepted its 9,956th client of 10,000 and never answered it.

**Cause.** Redis has a table for `maxclients` + 128 descriptors. The guest's 165 lay among its numbers, and [pushed them past that](N56_descriptor_numbers_are_skipped.md).

**Fix.** The guest [gives way](../private-descriptors.md#giving-way).

**Test.** `tests/bugs/descriptors/redis_ignores_clients_under_maxclients.sh`
