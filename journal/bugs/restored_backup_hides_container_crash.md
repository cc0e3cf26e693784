# A restored backup hid a container's end

A model found it, as an independent tester. Release 0.3.0 did not have it.

**How it showed.** The state folder was backed up, a container was restarted, and the backup was put back under the running agent. The container's DEL then did nothing, and its partner blocked for ever.

**Cause.** The file named the earlier run's namespace, so the command was about a VM that had gone. The agent was asked for its own copy only if there was no file.

**Fix.** After withdrawing an enrolment whose namespace has gone, the plugin and the runtimes also withdraw the one that the agent still has for that holder. Asking first would add a wait if the agent is frozen.

**Test.** `test_del_ends_a_restarted_container_whose_file_is_from_a_backup` in `tests/packaging/test_cni.py`
