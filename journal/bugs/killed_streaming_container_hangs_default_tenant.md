# A killed container's last packets left a default tenant's reader hanging

A model found it, as an independent tester. Release 0.3.0 gave default tenants no error at all.

**Cause.** Only a socket that had heard nothing since the death was asked, and a killed program's kernel goes on sending until its link is removed.

**Fix.** The dead VM's host is asked about every socket. One that it claims is asked whenever it falls silent, for as long as it lasts.

**Test.** `tests/bugs/crashes/killed_streaming_container_hangs_default_tenant.py`
