# An `exec` in a departed VM reset a connection

A model found it, as an independent tester of release 0.3.0. A VM runs on after `vm depart`, for the whole of its
copying. A program there that had unread ring bytes and executed one outside Nearwire stalled for 5 s, and lost the
connection.

**Cause.** A departure closes the agent's socket in the VM, so that the next host can take the name. Hand-backs go
through that socket.

**Fix.** The source listens at a second name while the VM is departed, for hand-backs alone, and a guest tries it when
the first is refused. Keeping the first name until the next host asks for it would have failed with a next host of an
earlier release. After `vm remove` the VM has no agent at all, and such a hand-back still ends in a
reset.

**Test.** `tests/bugs/migration/departed_vm_exec_resets_connection.py` shows it.
