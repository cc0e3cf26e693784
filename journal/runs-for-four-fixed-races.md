# Runs for four fixed races

Four scripts cannot force their races, and had one run each once they were marked as fixed. Before giving them more, we repeated each with up to 22 scripts at once on four cores of a busy machine.

| Script | Tries while open | `Runs` | Failures |
|---|---|---|---|
| `arrived_vms_old_packets_count_as_partition` | 30 | 30 | 5 of 58, which was [a fault in the product](bugs/slow_arrival_behind_queue_counts_as_partition.md). After its fix, 0 of 468 |
| `killed_supervisor_loses_totals` | 30 | 30 | 0 of 495 |
| `new_worker_overlooks_targets_queue` | None, since only its control ran | 10 | 0 of 343 |
| `late_acknowledgement_keeps_event_loop_on_tcp` | None, likewise | 10 | 0 of 361 |

The last two got the usual number of tries for an open bug. Together the four add about ten minutes of mostly idle running, beside other tests.
