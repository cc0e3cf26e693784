# Under Docker, a container with a sidecar died unreported

A model found it, as an independent tester.

**How it showed.** It was killed with bytes left to send, and its partner's read never ended. Its VM also had twelve digits of its id for a
name, so `agent tcp --vm` missed it.

**Cause.** Docker removes the link after the runtime's `delete`, where podman does so before. The runtime found the sidecar alive with the
address. Docker gives a runtime no name.

**Fix.** Once a network's owner has gone, the agent looks at the namespace's addresses twice a second, and ends those that go. It does not
watch other containers, whose links go and come in a reload. The name is read from Docker's folder for the container. Both fixes were also
run once under Debian's Docker 20.10.

**Test.** `tests/bugs/containers/docker_container_with_sidecar_dies_unreported.py`
