# A frozen agent hides a crash that leaves no socket

A model found it, while writing [the witness](../the-witness.md). It is open.

**Cause.** A program that dies on unread bytes has its socket aborted. That reset meets a cut link, and the socket's numbers are gone before the VM's process has ended.
A VM under QEMU takes all its sockets with it, and only the worker learns that a container has ended.

**Why it stays.** The host would have to note every connection's numbers all along, or answer for a dead address whatever comes to it. The second would reset a next owner's connections, and still miss an idle partner.

**Test.** `tests/bugs/crashes/frozen_agent_hides_crash_on_unread_bytes.py` shows it, and is marked as open.
