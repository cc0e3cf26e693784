# poll and SO_ERROR showed a reset twice

**Found by.** A model, which recorded it as what was left of [a death behind a backlog](../how-connections-end.md).

**How it showed.** A peer was killed on unread ring bytes while its own waited for room. Its partner took the error and read what it had. About
a second later `poll`, epoll and `SO_ERROR` showed another.

**Cause.** The guest shuts the socket down and holds the error. The dead socket's next bytes then make the kernel reset it too, and only reads
and writes passed over that.

**Fix.** Once any holder has reported the first, a call that asks about errors clears the kernel's. It leaves a rebuilt socket's alone, since a
hand-back puts the first there. Telling that by the hand-back's stamp failed once, presumably because inodes are recycled with their times.

**Test.** `tests/bugs/sockets/death_behind_backlog_shows_reset_twice.py`.
