# `status` dropped TCP bytes at a reload

A model found it, as an independent tester of release 0.3.0. 200 MiB that went over TCP just after a reload never
showed, so SHARE was 100% where it should have been 5%.

**Cause.** A new worker's first reading of a VM only set its baseline, so all that was sent since the old worker's last
reading was dropped.

**Fix.** The namespace's counts at each reading are kept beside the running totals, in the supervisor's memory, and a
new worker goes on from them. The bytes in between count as UNSEEN. An orderly stop takes a last reading. The totals'
version stays, since the new part comes after the old one and is never written to disk.

**Test.** `tests/bugs/monitoring/status_drops_tcp_bytes_at_reload.py` shows it.
