# A VM that came straight back was taken for crashed

A model found it, as an independent tester of release 0.3.0. A VM left and returned within 0.5 s of its first process's
end. Its host then reset its connections and unregistered it.

**Cause.** A timer that nothing cancelled named the VM by its name and incarnation, which a migration keeps.

**Fix.** The timer is gone. Each admission has a number, and a report about an earlier admission does nothing. See [a
VM's life](../a-vms-life.md).

**Test.** `tests/bugs/migration/quick_return_is_taken_for_crash.py` shows it.
