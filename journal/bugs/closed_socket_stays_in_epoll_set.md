# epoll reported a socket that the program had closed

**Found by.** A model, as an independent tester.

**How it showed.** The agent was stopped while it had borrowed a socket, as a migration began. The program closed that socket with no `EPOLL_CTL_DEL`, as nginx does.
A later `epoll_wait` reported its `data`, which may be a freed pointer or the number of another file. The program could no longer delete the registration.

**Cause.** The kernel drops a registration at the file's last close. A close waits for the agent's loan, but for only 200 naps a second in each channel.

**Fix.** A socket notes that such a wait has given up. If no other process holds it, its last close then deletes its registrations from the kernel's sets.

**Cost.** A few system calls, only in the close of such a socket.

The guest cannot see a program outside Nearwire that has taken such a socket with `pidfd_getfd`. The close deletes the registrations then too, though TCP would keep them
for that program's descriptor.

**What is left.** These are only read, and each needs an agent that is stopped in a loan.

- A registration stays if it was made by a descriptor that was closed earlier, or if another thread is in a call on the socket at its close.
- It stays if a forked relative closes the socket last.
- The agent's `ask_socket` and its search for MPTCP sockets borrow without telling the guest.

**Test.** `tests/bugs/epoll/closed_socket_stays_in_epoll_set.py` failed in 6 of 6 runs before the fix, and passed 20 in a row with it.
