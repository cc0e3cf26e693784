# `vm add` without --tenant moved a VM out of its tenant

A model found it by reading.

**How it showed.** The manual says to repeat `vm add` for a new address. Without --tenant, that made a new run in the empty tenant.

**Cause.** A missing option and an empty one were the same request.

**Fix.** A request can say `keeps_tenant`, and the command does unless --tenant is given. It applies to the same name in the same namespace.

**Test.** `tests/bugs/agent/add_without_tenant_moves_vm.py`
