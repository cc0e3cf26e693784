# An arrival unregistered another tenant's VM

A model found it, as an independent tester.

**How it showed.** Two tenants each had a VM named db. When one came to the other's host, that one left its rings, and its crash gave no error.

**Cause.** Any VM of the same name was taken for an earlier run.

**Fix.** The newcomer is refused if the name belongs to a present VM of another tenant, whose namespace is still at its path.

**Test.** `tests/bugs/migration/arrival_unregisters_another_tenants_vm.py`
