# A file's error in `sendfile` hid lost bytes

**Found by.** A model, which read it in the code, and another showed it.

**How it showed.** A FUSE file failed a `sendfile` with `ETIMEDOUT`. The peer was later killed on unread ring bytes, and the writer read a clean end of file.

**Cause.** The guest took `ETIMEDOUT`, `ECONNABORTED` and `ECONNRESET` for the connection's own end, and reports no loss to a program that has heard of one.

**Fix.** An error from `sendfile` is the connection's only if the socket is closed.

**Test.** `tests/bugs/sockets/files_error_in_sendfile_hides_lost_bytes.py`
