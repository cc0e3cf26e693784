# A mistake in agent.toml keeps new containers out of Nearwire

This bug is open. A model that was testing the system found it.

**How it showed.** The operator saved `budget = 512MiB`, without quotes. The reload refused the file and the agent ran on. Every container that
started from then on was left unregistered and without the library. `podman run` said nothing, and the complaint went to the container's log. When one
was killed with bytes left to send, its partner's read did not end.

**Promise.** A failed reload keeps the old settings, and a crashed VM's partner gets an error within 2 s. The manual's list of containers that are not
registered lacks this case.

**Cause.** `before_create` parses the whole file to learn `containers.by_default`. An error in any line skips `Bundle::adopt`, and a container that
was not adopted is not enrolled at its start.

**A possible cure.** Fall back to the running agent's settings, or to the default, if the file does not parse.

**Test.** `tests/bugs/containers/refused_configuration_keeps_containers_out.py`, which is expected to fail.
