# A close beside an idle child made CRIU's dump fail

A model tester found it before release, in the [rings beside an idle child](../beside-an-idle-child.md).

**How it showed.** A server with blocking reads closed a connection that its idle child still held. `criu dump` then failed with "Dump eventpoll failed".

**Cause.** The guest counted on the close to take the socket out of its ear, which only a file's last close does.

**Fix.** A socket that may be shared leaves the ear at its close, and any socket does when it is disconnected. The test looks for the registration in `/proc`, so it needs
no CRIU.

**Test.** `tests/bugs/fork_and_exec/close_beside_idle_child_fails_checkpoint.py`.
