# `sendfile` sent another file's bytes

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A thread was blocked in `sendfile` when another closed the file and opened a different one. The rest
came from that other file, and the call reported success.

**Cause.** The guest made the call as many copies, and named the file by its number in each.

**Fix.** A write that has to wait shuts its incoming ring, and gives the kernel the rest as one call, which keeps the
file. If the socket has unread ring bytes, the copies go on, but each checks the file's inode, and the call returns
short if that has changed. See ../closing-under-a-call.md.

**Test.** `tests/bugs/sockets/sendfile_sends_another_files_bytes.py`. `Sendfile.NeverSendsAFileThatTookItsFilesNumber`
has the second case.
