# A discovered target hid a death in transit

**Found by.** A model tester.

**How it showed.** A migration's target had discovery on, and an unconnected namespace with the VM's address. The VM died on the way, and `vm remove --crashed` gave its partner no error.

**Cause.** Discovery announced the empty namespace as the address's next owner, which outranked the departed VM's record.

**Fix.** Discovery leaves out an address of a departed VM until the namespace has a connection, or that departure has ended. A target that gets the address before the departure still takes it over, and so does one with any established connection, even over loopback.

**Test.** `tests/bugs/migration/discovered_target_hides_death_in_transit.py`
