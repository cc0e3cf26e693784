# Undoing a leave misses a container after the state folder was emptied

**Found by.** A tester, a model.

**How it showed.** `agent leave --undo` does not register Podman's containers again.

**Cause.** The agent never writes lost enrolments back, and a named namespace does not show whether its container still runs.

**Fix.** An enrolment has its container's first process. While that is in the namespace, the container has not ended.

**Test.** `tests/bugs/containers/undo_misses_container_after_emptied_folder.py`
