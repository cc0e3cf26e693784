# A JVM's connections stayed on TCP after one command

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** After one `ProcessBuilder`, every connection that the JVM had open stayed on TCP for good. Release 0.3.0 kept their rings.

With 2,000 connections that each had an unread byte, the hand-backs also made the command take 18 to 20 s. It now takes 0.1 s.

**Cause.** The JVM's sockets lack `FD_CLOEXEC`. It starts each command through `jspawnhelper`, which closes them only after the `exec`. A socket
that has gone through `exec` never takes a ring again, since nothing tells who holds it.

**Fix.** When the child of a spawn executes a program of that name, the guest sets `FD_CLOEXEC` on the child's connections above number 2. They never
reach the helper, so they do not change hands. The parent's flags are its own. No byte depends on the name: another program that had it would find
those descriptors closed.

Trusting the helper to close them would have been as short, but then a wrong guess could skip bytes.

**Test.** `tests/bugs/fork_and_exec/jvm_stays_on_tcp_after_one_command.py`.
