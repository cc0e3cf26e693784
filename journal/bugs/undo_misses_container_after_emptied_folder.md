# Undoing a leave misses a container after the state folder was emptied

**Found by.** A tester, a model.

**How it showed.** `agent leave --undo` does not register Podman's containers again.

**Cause.** The agent never writes lost enrolments back, and a named namespace does not show whether its container still runs.

**Not fixed.** No cure has been built. `vm add` or a restart registers the container.

**Test.** `tests/bugs/containers/undo_misses_container_after_emptied_folder.py`
