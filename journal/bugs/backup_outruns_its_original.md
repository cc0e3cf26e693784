# A backup outran its original

**Found by.** A model, by reading [an earlier fix](bare_criu_backup_repeats_ring_bytes.md). The script's partner then read line 48 in place of line 342.

**Cause.** A dumped writer returned to its ring after 16 segments or 8 s on TCP. An image that sent as much with no acknowledgement caught up, and then repeated what the ring had carried.

**Fix.** The writer first sends the whole of its peer's window, and at least 64 KiB. No image sends past that, whatever its pace or its route. The limit of 8 s is gone.

**Cost.** After a dump or a restore, a slow writer stays on TCP for longer: about 650 messages of 100 bytes. It pays that again with each new slot, since the socket does not show how often it has been dumped.

Two kinds of test demanded that a trickle return to its ring before a window had passed, which is this bug. `bare_criu_backup_repeats_ring_bytes` and the moves of `tests/containers` now send larger messages while they wait for that.

**Tests.** `tests/bugs/migration/backup_outruns_its_original.py`, and `large_first_window_repeats_ring_bytes.py` beside it.
