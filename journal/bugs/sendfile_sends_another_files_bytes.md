# `sendfile` sent another file's bytes

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A thread was blocked in `sendfile` when another closed the file and opened a different one. The rest
came from that other file, and the call reported success.

**Cause.** The guest made the call as many copies, and named the file by its number in each.

**Fix.** The guest sees the file's close, and the call goes on with a private copy. A first fix checked the file's inode at
each step, and returned short. See ../closing-under-a-call.md.

**Test.** `tests/bugs/sockets/sendfile_sends_another_files_bytes.py`, `Sendfile.NeverSendsAFileThatTookItsFilesNumber`,
`Sendfile.WithUnreadBytesOutlastsTheCloseOfItsFile` and `Splice.WithUnreadBytesOutlastsTheCloseOfItsPipe`.
