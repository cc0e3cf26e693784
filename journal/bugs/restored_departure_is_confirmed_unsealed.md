# A departure from a backup was confirmed with its rings open

A model suspected it, as an independent tester, and another showed it.

**How it showed.** The state folder was backed up while two VMs were departed. They stayed, and returned to rings. The supervisor was killed and started on the backup.
`vm depart` then succeeded at once, and their connection stayed on rings, so a migration would have lost bytes.

**Cause.** A departure on record counted as sealed, and a repeated `depart` did nothing. If either VM was on record as present, its sweep sealed the channel.

**Fix.** The first `depart` of a VM whose departure the worker has only read sweeps that VM. A worker cannot sweep it as it starts, since the VM may by then be on its way or elsewhere.

**Cost.** A `depart` that is repeated across a change of worker takes as long as a sweep.

**Test.** `tests/bugs/migration/restored_departure_is_confirmed_unsealed.py`
