# A refused `vm add` removed the running VM

A model found it, as an independent tester.

**How it showed.** The next run of a VM was refused, for want of open files or because another agent had its namespace. The old run stayed in service unregistered, and its crash reached no partner.

**Cause.** The registry removed the old run before those two checks.

**Fix.** `Registry::check_room` makes both before anything is removed. It counts the descriptors that the replaced VM gives back.

**Test.** `tests/bugs/agent/failed_add_unregisters_running_vm.py`
