# A container's second network was never registered

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** On its second CNI network a container stayed on TCP, and its partner there got no error when it was killed.

**Cause.** A later enrolment in a namespace took the first one's addresses in place of its own.

**Fix.** The VM has the addresses of all its attachments. A network of another tenant cannot be joined, so the plugin now says so, and fails if it is
`required`.

**Test.** `tests/bugs/containers/cni_second_network_is_never_registered.py` and two tests in `tests/packaging/test_cni.py`
