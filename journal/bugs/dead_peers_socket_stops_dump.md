# A dead peer's socket stops a dump

**Found by.** A model, as an independent tester before release.

**How it shows.** A peer is killed on unread ring bytes. The socket's only holder reads the reset, and keeps the socket open. After `vm depart`, `criu dump` fails with "Some file locks are hold".
[The manual](../../docs/migration-reference.md) asks for `--file-locks` only if several processes hold one connection.

**Cause.** `keep_own_name` in `src/guest/socket/lost_bytes.cpp` stores the socket's name in lasting marks. Those are file locks, and the departure leaves them.
By reading, the mark for a reset that a write has taken does the same. We have not run that case.

**Not fixed.** With `--file-locks` the dump succeeds, which we ran, and the runtimes add that option by themselves. We built no cure. The marks are how a later holder, after a fork or an `exec`, learns the socket's name and its reset, so to drop them at a departure would trade a refused dump for a wrong answer.

**Test.** `tests/bugs/migration/dead_peers_socket_stops_dump.py`
