# The drop-in ends a service's FIFO early

This bug is open.

**Found by.** A model, as a tester.

**How it shows.** A unit has `StandardOutput=file:` on a FIFO. With the drop-in its reader gets an empty stream with a clean end, and the unit hangs in its start, waiting for another reader.

**Cause.** The drop-in adds three commands, and systemd opens the unit's streams anew for each. The first one's end is that of the FIFO's last writer.

**What is left to try.** systemd has no setting that gives one command other streams. The first step could leave a process that holds the FIFO, but systemd kills what such a step leaves.
Such a unit can start its program with `nearwire run --`, and do without the drop-in.

**Test.** `tests/bugs/services/drop_in_ends_the_services_fifo.py` is expected to fail.
