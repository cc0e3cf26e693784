# A VM that arrived a little later hid the queue again

**Found by** repeating `arrived_vms_old_packets_count_as_partition` on busy cores, where it failed 5 runs of 58.

**How it showed.** A VM filled the queue in front of a host and migrated there. A healthy connection was reset.

**Cause.** [The earlier fix](arrived_vms_old_packets_count_as_partition.md) counted the old packets of a VM that came before the news of its departure, unless the host had had no answer for 0.4 s.
It took that for a cut, but the queue stops the answers too. So the fix held only if the VM arrived within 0.2 to 0.4 s of its burst, or a probe happened to be answered from the middle of the queue.

**Fix.** The link counts as cut only after a second with neither an answer nor any traffic. The host has been listening for some time by then.

**Cost.** A host may stop hearing all others, as when the other host of two crashes, and a VM may arrive within a second with no news of its departure. If that VM then sends packets to a neighbour, [errors come up to 10 s late](arrival_after_host_crash_delays_errors.md). That time was 0.4 s.

**Tests.** `SecondFault.AnArrivedVmsOldPacketsShowAQueueHoweverLateItArrives` in `tests/fleet/second_faults_test.cpp` failed for every arrival from 350 ms on.
With a pause of 0.1 to 1.6 s before the departure, a copy of the script failed 13 runs of 21 before the fix, and none of 42 after it.
