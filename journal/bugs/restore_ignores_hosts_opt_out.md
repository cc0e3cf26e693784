# A restore ignores the host's opt-out

**Found by.** A tester, a model.

**How it shows.** A container with no `nearwire/enabled` is restored on a host whose `containers.by_default` is false. It is registered there.

**Cause.** The runtime goes by the container's mounts, which its first host gave it. Its processes have the library in any case.

**At first.** We only reasoned, and built nothing. If no agent announced the restore, the container's partners would be reset when their wait ends, which is worse. `nearwire agent tcp` keeps it on TCP.

**Fix.** The runtime enrols such a container as it does any that is not under Nearwire.

**A wrong guess.** We believed the reason above, and built a command by which the VM arrived in an unknown tenant and left at once. Its test passed with the command taken out.
When the wait ends, a partner is reset only if the address does not answer, and a restored container does answer. An idle partner on a third host was still connected 6 s after its wait had ended. So we deleted the command.

**Test.** `tests/bugs/containers/restore_ignores_hosts_opt_out.py`
