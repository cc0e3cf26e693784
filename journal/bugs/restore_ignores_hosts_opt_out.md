# A restore ignores the host's opt-out

**Found by.** A tester, a model.

**How it shows.** A container with no `nearwire/enabled` is restored on a host whose `containers.by_default` is false. It is registered there.

**Cause.** The runtime goes by the container's mounts, which its first host gave it. Its processes have the library in any case.

**Not fixed.** We only reasoned, and built nothing. If no agent announced the restore, the container's partners would be reset when their wait ends, which is worse. `nearwire agent tcp` keeps it on TCP.

**Test.** `tests/bugs/containers/restore_ignores_hosts_opt_out.py`
