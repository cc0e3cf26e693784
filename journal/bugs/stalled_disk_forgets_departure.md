# A stalled disk and the supervisor's death forgot a departure

A model found it by reading. It is what remained of [an earlier bug](confirmed_depart_is_forgotten.md).

**How it showed.** With the state folder stalled, `vm depart` succeeded and the supervisor was killed. The next agent had the VM as present.
A `vm arrive` that called a departure off was forgotten in the same way, and the VM's new rings then passed for sealed.

**Cause.** After 250 ms the answer relied on the supervisor's copy alone. `arrive` waited for nothing.

**Fix.** Each change that the disk has not taken in 250 ms is written to a spare copy in /run/nearwire/spare, and the newest copy is believed.
The answer waits for that. The next change that reaches the disk removes the spare. An `arrive` that ends a departure waits too, and a VM that
a new worker found departed is swept when it returns.

Two other ways lost. Refusing `depart` would let a stalled disk stop all migrations. Writing the spare at every change would leave a file behind each killed agent.

**Test.** `tests/bugs/migration/stalled_disk_forgets_departure.py`
