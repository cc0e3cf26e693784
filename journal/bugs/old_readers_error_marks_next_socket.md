# An old reader's error marked the next socket

**Found by.** A model, as an independent tester.

**How it showed.** A client closed a socket under a blocked reader, and connected anew on the same number. The new peer was later killed on unread ring bytes, and the client read a clean end of file.

**Cause.** The old read's `ECONNRESET` was noted on whichever socket had that number when the call returned.

**Fix.** A close marks the note of each thread that is in a call on that number. Such a call then returns the kernel's answer, and looks up no socket.

**Cost.** In a threaded process, the close of a socket reads one word for each thread.

**Test.** `tests/bugs/sockets/old_readers_error_marks_next_socket.py`
