# A full disk refused departures

A model found it in a soak.

**How it showed.** 13 migrations of one host failed in a spell of 3 s.

**Cause.** state.json could be overwritten in place only if it existed, with room for the VMs that had come since the disk filled.

**Fix.** A text that the disk refuses goes to [the spare copy](stalled_disk_forgets_departure.md), and the file's least padding is 32 KiB in
place of 4. `depart` now fails only if /run is full too.

**Test.** `tests/bugs/migration/full_disk_refuses_departure.py`
