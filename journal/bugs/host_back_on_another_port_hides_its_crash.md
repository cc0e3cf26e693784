# A host that came back on another port hid its crash

A model found it, as an independent tester. With a raised `fleet.partition_ms`, a host crashed and booted with another port before its verdict. No error came.

**Cause.** The others forgot the old endpoint and its silence. A rebooted host is reminded of its VMs and reports them dead, but only under the same endpoint.

**Fix.** Its address alone now says which records are a host's own.

**Test.** `tests/bugs/crashes/host_back_on_another_port_hides_its_crash.py`
