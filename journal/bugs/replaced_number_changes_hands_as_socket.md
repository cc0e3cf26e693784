# A number that was replaced unseen changed hands as the old socket

**Found by.** A model that was trying to break [the fix for an unseen `close`](unseen_close_gives_next_file_ring_bytes.md).

**How it showed.** An unseen `dup2` put a pipe in a socket's place. However much later, a command or a receiver of that number got a wrapper and not the pipe.
One that was given a copy of the socket lost the unread bytes, with an error.

**Cause.** Only calls on the socket compared its cookie, and only for their own number. The guest's own calls may use another copy's.

**Fix.** `SocketInUse`, which every change of hands goes through, compares it too while the kernel lacks some of the bytes. Each comparison also covers the guest's number.

**Test.** `tests/bugs/descriptors/replaced_number_changes_hands_as_socket.py`
