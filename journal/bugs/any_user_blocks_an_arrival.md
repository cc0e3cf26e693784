# Any user could block its VM's arrival

A model found it, as an independent tester of release 0.3.0. An unprivileged process took the agent's socket name in its
VM during a migration, which then never ended.

**Cause.** Only a restored VM was admitted without that socket.

**Fix.** Every VM is. It stays on TCP, its crash is still reported, and the agent tries the name again every 1.5 s. A
name that root holds still means another agent, and is refused.

**Test.** `tests/bugs/isolation/any_user_blocks_an_arrival.py` shows it.
