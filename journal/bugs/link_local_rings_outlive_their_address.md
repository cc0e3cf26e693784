# Link-local rings outlived their address

**Found by.** Two models, as independent testers.

**How it showed.** A server answered on rings for up to 38 s after its `fe80::` address had been deleted.

**Cause.** The agent hears of an address by its route, and ignored every route to a link-local address, since offers never gave such connections rings. Tickets do.

**Fix.** It ignores only those that the kernel itself adds, which come late for each new link and block nothing.

**Test.** `tests/bugs/networks/link_local_rings_outlive_their_address.py`
