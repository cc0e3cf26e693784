# One routed packet hid a VM's own unseen bytes

**Found by.** A model, as an independent tester of [the fix](status_counts_forwarded_bytes_as_hosts.md) that caused it.

**How it showed.** `status` counted 1.4 MB of the 50 MB that short loopback connections had sent.

**Cause.** Any forwarding limited the estimate to 1,448 bytes a segment.

**Fix.** The estimate loses no more than the forwarded packets could have held.

**Test.** `tests/bugs/monitoring/forwarding_hides_unseen_bytes.py`
