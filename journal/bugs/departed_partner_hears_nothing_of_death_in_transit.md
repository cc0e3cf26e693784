# A departed partner heard nothing of a death in transit

A model found it, as an independent tester. In an evacuation both VMs had departed and still ran. One died, and the other had no error until its own `vm arrive`, 70 s later.

**Cause.** Only the missing VM's silence speaks against it. A departed partner might be frozen, so its questions never counted.

**Fix.** Against such a VM they count while it has a carrier, [as any other partner's do](paused_partner_resets_vm_in_transit.md), until another host announces it.

**Test.** `tests/bugs/migration/departed_partner_hears_nothing_of_death_in_transit.py`
