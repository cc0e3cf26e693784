# A forced delete left a partner without an error

**Found by.** A model, as an independent tester of release 0.3.0, read it in the code. The test then showed it.

**How it showed.** After `delete --force` of a running container whose FIN could not leave, its partner's read blocked for ever. containerd deletes so when a shim has been killed.

**Cause.** The wrapper acts before the real runtime. It found the namespace alive, took it for one that somebody else had made, and removed the VM with no verdict.

**Fix.** A namespace that is named by the container's own process ends with the container.

**Test.** `test_a_forced_delete_of_a_running_container_fails_a_partner_that_gets_no_fin` in `tests/containers/test_containerd.py`
