# A reader hung when a dead writer's address went to a VM with a firewall

A model found it, as an independent tester of the changes since release 0.3.0, which did not have it.
The server was killed in a download, and its kernel went on delivering until the VM was replaced.

**Cause.** The socket had heard its peer after the death, so it was taken for one that might be the next owner's, and was only
challenged. The firewall dropped the challenges.

**Fix.** The sockets that were there at the death are remembered. Once a next owner is announced, those that have heard
nothing since are asked, and reset if they stay silent. A worker that starts between the two
[asks the next owner's agent](new_worker_forgets_dead_writers_reader.md).

**Test.** `tests/bugs/networks/dead_writer_then_firewalled_owner_hangs_reader.py` shows it.
