# A reload lost TCP totals

A model found it, as an independent tester of release 0.3.0. Bytes that went over TCP just before a reload never reached
the totals.

**Cause.** A new worker's first reading of a VM only set its baseline, so all that was sent since the old worker's last
reading was dropped.

**Fix.** The namespace's counts at each reading are kept beside the running totals, in the supervisor's memory, and a
new worker goes on from them. The bytes in between count as UNSEEN. An orderly stop takes a last reading. The totals'
version stays, since the new part comes after the old one and is never written to disk.

**Test.** `tests/bugs/monitoring/reload_loses_tcp_totals.py` shows it.
