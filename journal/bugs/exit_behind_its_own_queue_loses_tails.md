# An exit behind the VM's own queue lost the last bytes

**Found by.** A model, as tester. Release 0.5.0 has it too.

**How it showed.** A VM limited to 1 Mbit/s exited cleanly with 30 replies queued. All 30 readers were reset while its link was busy delivering.

**Cause.** Its answers to its host's pings waited in the same queue, so the host gave it up after 1.4 s.

**Fix.** A VM that receives the pings also counts as delivering while its kernel's count of acknowledged segments rises. Its count of sent packets would not do, since a crashed VM sends retransmissions too.

**Test.** `tests/bugs/crashes/exit_behind_its_own_queue_loses_tails.py`
