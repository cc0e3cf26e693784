# An address gained during a departure was missed

A model found it, as an independent tester of release 0.3.0. After the migration was called off, the new address was
never registered.

**Cause.** Discovery dropped the event, since registering the VM would have ended its departure.

**Fix.** Registering no longer does that, so discovery follows a departed VM like any other.

**Test.** `tests/bugs/migration/discovered_address_missed_while_departed.py` shows it.
