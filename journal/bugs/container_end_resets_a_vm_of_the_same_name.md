# A container's end removed another VM of its name

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A container named `db` started while the agent was stopped. When it ended, the agent took the registered namespace `db` for dead.

**Cause.** Only a running agent could tell the wrapper that a name was taken, and every later command used the name alone.

**Fix.** A container's commands carry its namespace's cookie. The agent applies them only to a VM of that namespace, and gives a waiting container a
number if its name is taken. [The entry on containers' rows](../containers-rows.md) has the design.

**Test.** `tests/bugs/containers/container_end_resets_a_vm_of_the_same_name.py`
