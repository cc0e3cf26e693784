# A checkpoint in an operator's namespace was refused

**Found by.** A tester, a model.

**How it showed.** A container ran by `--network ns:PATH` in a VM that the operator had added. Its checkpoint made no departure, so CRIU failed.

**Cause.** The runtime took the VM's name from an enrolment that the agent had refused.

**Fix.** It is that of [the reload](reload_undoes_removal_of_operators_namespace.md). With no enrolment, the runtime asks the agent which VM has the namespace.

**Test.** `tests/bugs/containers/checkpoint_in_operators_namespace_is_refused.py`
