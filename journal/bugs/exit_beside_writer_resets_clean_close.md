# A clean exit beside a writing thread reset the connection

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** A worker read its client's last word and exited while another thread was writing. The client got
`ECONNRESET`, which at times cut off a write that had finished.

**Cause.** A socket with unread bytes in a sealed ring has a linger of {1,0} and `SO_OOBINLINE`. `drain` put the program's
values back, but only if the sending turn was free, since it runs under the process's lock. Otherwise it left a chore, and
the read returned all the same.

**Fix.** The read that takes the last byte puts the values back itself, within its turn and without the process's lock. A
small lock in each socket orders that with every other change that the guest makes to those options. Setting them may still
be put off, since the peer waits for the word that they are set.

Having the reader wait for the sending turn was not built. A writer that is stopped would then hold up reads, which it does
not on TCP.

**Test.** `tests/bugs/sockets/exit_beside_writer_resets_clean_close.py`.
