# A death after a pause hides unread bytes

This bug is open.

**Found by.** An outside soak, twice in 3,538 ends.

**How it shows.** A VM is paused for some seconds with unread bytes in a ring, and their reader is killed as it resumes. The writer reads all that the reader sent, and then an end of file.
On TCP the bytes had reached the reader's kernel before the pause, so the writer gets a reset.

**Cause.** The agent recalls the bytes during the pause, and TCP backs off. The reader's kernel sends its FIN before the next try arrives. That is what TCP does with bytes that are written during the pause.

**Why it stays.** No cure has been tried. A reader that closes knows that recalled bytes are coming, and resets the connection. A killed one cannot, so the writer would have to remember that its unacknowledged bytes were recalled.

**Test.** `tests/bugs/sockets/death_after_pause_hides_unread_bytes.py`
