# A fenced VM took its address back

A model found it, as an independent tester of [an earlier fix](discovered_vm_is_never_registered_again.md).

**How it showed.** One failed `connect` in a crashed VM's namespace registered it again, although its next run was on another host. That one's crash then
gave no error.

**Fix.** Discovery also waits while the fleet has a running VM at one of the addresses. A next run that starts later is the younger owner, and wins.
Another tester found that a reload did the same, as in 0.3.0, so the namespaces that have crashed are now stored.

**Test.** `tests/bugs/agent/fenced_discovered_vm_takes_its_address_back.py`
