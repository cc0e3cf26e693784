# A container in a remade namespace was not registered

**Found by.** A tester, a model.

**How it showed.** A namespace was made anew at the path of a VM that was still listed. A container there got no VM.

**Cause.** [An earlier fix](reload_undoes_removal_of_operators_namespace.md) knew an operator's VM by its path.

**Fix.** The runtime asks the agent by the namespace's cookie.

**Test.** `tests/bugs/containers/container_in_remade_namespace_is_not_registered.py`
