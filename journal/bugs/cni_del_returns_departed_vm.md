# DEL of one network put a departed VM back on rings

A model found it by reading.

**How it showed.** A container with two networks had departed. After DEL of one, it was present again, in the middle of its migration.

**Cause.** An address was ended by ending the VM and adding its other addresses as a new run.

**Fix.** A VM that has departed only loses the address.

**Test.** `test_del_of_one_network_leaves_a_departed_vm_departed` in `tests/packaging/test_cni.py`.
