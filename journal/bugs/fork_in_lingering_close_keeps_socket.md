# A fork during a lingering close kept the socket open

A model found it before release, as a tester of our fixes. One thread closed sockets with `SO_LINGER`, while another forked workers that called `closefrom`.
A peer got no end of file for as long as a worker lived.

**Cause.** Such a close is made under the process's lock, and a copy does the lingering afterwards. The copy was private until the lock had been taken again.
A fork that was waiting for the lock came just in between, and its child could not close the copy.

**Fix.** The copy has a private descriptor's high number, but is never private outside the lock. A child that closes only the number that the program knew still keeps it.

**Test.** `tests/bugs/fork_and_exec/fork_in_lingering_close_keeps_socket.sh` shows it.
