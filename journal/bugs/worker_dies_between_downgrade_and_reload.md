# A worker that died between a downgrade and its reload left rings unsealed

A model found it by reading. It is what remained of [an earlier bug](downgrade_leaves_rings_unsealed.md).

**How it showed.** 0.2.0 was installed and the worker was killed. Its successor, of 0.2.0, could not seal the channels. Bytes went on over rings after
`agent drain`. No byte was lost, since that release then refuses `vm depart`, but the VM could not migrate until its programs restarted.

**Cause.** The supervisor replaced a dead worker with whatever program was on disk.

**Fix.** It keeps the running worker's program open, and starts that one again unless the worker has ended in order. So only a reload takes up another
program. A worker says farewell on its tether, because a stuck thread can keep its exit status away.

A supervisor of an earlier release cannot be mended, and a new supervisor is always the program on disk. In both cases 0.2.0 still refuses the departure.

**Test.** `tests/bugs/upgrades/worker_dies_between_downgrade_and_reload.py`
