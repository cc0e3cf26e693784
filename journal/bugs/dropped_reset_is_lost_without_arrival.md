# A reset that the dump's fence has dropped is lost if the VM is removed

This bug is open.

**Found by.** A model, as a tester.

**How it shows.** After `vm depart --images`, a peer closes with a reset. The dump is given up, and the VM runs on but is taken out by `vm remove`. Its blocked read waits for ever.
That was also seen once when `agent leave` came within half a second of `vm arrive`. An arrival, or a later `vm add`, gives the error.

**Cause.** The agent drops resets from that departure until the dump. Only the sweep that follows an arrival draws them again, and a removal ends all sweeps.

**What is left to try.** The agent could challenge each connection as it lifts that fence. But a challenge whose peer is between a dump and a restore may draw a reset for a healthy connection, and a removed VM is no longer known to the sweep, which tells the two apart.
So the removal would have to wait for one last sweep. We have not built that.

**Test.** `tests/bugs/migration/dropped_reset_is_lost_without_arrival.py` is expected to fail.
