# A write under way hid a reset from a reader outside Nearwire

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A socket went through `exec` while a thread was in one long write. A reset came between that write's look at the
socket and its next step, and the other program read an end of file.

**Cause.** Every send that has moved no byte takes the socket's error. The guest held it where only other guests look.

**Fix.** If the socket has changed hands, the writer at once puts another error in its place. A `recvmmsg` whose second message fails
stores that failure in the socket, and touches no byte. It cannot fail with `ECONNRESET`, so a program outside Nearwire reads
`EMSGSIZE`. Guests turn that into the true error, which they may then be given twice. A filter that kills for `recvmmsg` now keeps a
program on TCP. [A reader can still get in between](outside_reader_overtakes_stand_in_error.md).

A hand-back could put the true error back, but would rebuild the socket under a reader that heeds no gate. A disconnect empties the queue.

**Test.** `tests/bugs/passing/write_under_way_hides_reset_from_outside_reader.py`.
