# A vfork child that confined itself before its dup2 lost the connection

**Found by.** A model, as an independent tester, with Go's `Unshareflags`.

**How it showed.** The child left its network namespace and then made a connection its standard input. The start took 4.7 s, and the next program got an error.
After a seccomp filter, it missed the unread ring bytes in silence.

**Cause.** Before such a step the child saw only to the sockets that would survive an `exec` at that moment.

**Fix.** It sees to all its sockets, as the child of a fork does. After a filter they all stay on TCP, since no later copy can be seen.

**Test.** `tests/bugs/fork_and_exec/unshare_before_dup_resets_heir.py`
