# A retired host failed `doctor` for ever

A model found it, as an independent tester. Nearwire was taken off one host, which stayed up, and `doctor` then exited with 1 on all the others.

**Cause.** Only a silent host is forgotten, and this one's kernel answered pings. Rosters taught it again to any agent that restarted.

**Fix.** A host whose agent does not answer counts against `doctor` only while it has a VM or is in `fleet.peers`. It is still pinged and hailed.

**Test.** `tests/bugs/monitoring/retired_host_fails_doctor_for_ever.py`
