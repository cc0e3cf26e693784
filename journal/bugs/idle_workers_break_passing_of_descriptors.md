# Idle workers broke other programs' passing of descriptors

**Found by.** A model, as an independent tester.

**How it showed.** One channel between two services of 16 idle workers left up to 480 descriptors unread. A root process in another VM, with a container's capabilities, then got `ETOOMANYREFS` from `sendmsg`.

**Cause.** The kernel counts descriptors in flight against their sender's real user, on the whole machine. The agent is root, and a guest reads its messages only at its next call.

**Fix.** The agent's thread takes a real user id that belongs to nobody, 2147483646, for each such `sendmsg`. Its effective id and its capabilities stay. That costs two system calls for each message with descriptors.

| Other option | Why not |
|---|---|
| Wake the receiver | Only a process that sleeps in poll or epoll can be woken, and a stopped one cannot |
| Keep one such message unread for each process | A message has up to 16, and a host has thousands of processes |
| Send them only after a first message has been read | The guest may fall asleep between the two |

**What is left.** An agent in a user namespace that lacks this id sends as root, as before.

**Test.** `tests/bugs/isolation/idle_workers_break_passing_of_descriptors.py`
