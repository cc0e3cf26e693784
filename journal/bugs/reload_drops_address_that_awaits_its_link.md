# A reload drops an address that awaits its link

**Found by.** A tester, a model, beside [a fault that is fixed](reload_ends_hand_wired_vm_that_awaits_its_address.md).

**How it shows.** A container with a network gets a further address by `vm add`, which no link has yet. After a reload it is gone.

**Cause.** A new worker takes an address that the namespace lacks for one that has gone.

**At first.** We only reasoned. The order would have to say whether a link has ever had the address. Repeating `vm add` brings it back.

**Fix.** The order now lists the added addresses that no link has had yet. Only the others count as lost when they are missing.

**Test.** `tests/bugs/containers/reload_drops_address_that_awaits_its_link.py`
