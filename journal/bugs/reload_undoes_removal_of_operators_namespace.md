# A reload undid the removal of an operator's namespace

**Found by.** A tester, a model.

**How it showed.** A container ran in a namespace that the operator had added with a tenant. After `vm remove`, a reload registered it under the container's name, in the shared tenant.

**Cause.** The agent had refused the container's enrolment, but its file stayed.

**Fix.** The runtime enrols no container whose namespace is an operator's VM.
A container that starts there while no agent runs still gets a whole file, since nothing tells its runtime of that VM.

**Test.** `tests/bugs/isolation/reload_undoes_removal_of_operators_namespace.py`
