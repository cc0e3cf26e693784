# An old reader took the next socket's reset

**Found by.** A model, as an independent tester.

**How it showed.** A client closed a socket under a blocked reader, and connected anew on the same number. The server was killed on unread ring bytes. The old read got `ECONNRESET`, and the new one a clean end of file.
[A like bug](old_readers_error_marks_next_socket.md) has the cause and the fix.

**Test.** `tests/bugs/sockets/old_reader_takes_next_sockets_reset.py`
