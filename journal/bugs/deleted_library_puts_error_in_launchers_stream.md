# A deleted library put an error in a launcher's stream

**Found by.** A model, as what was left of [a fix](deleted_library_puts_linker_error_in_stream.md).

**How it showed.** A launcher with its own filter named the library's path, and the file went before the linker opened it. The complaint came on a socket.

**Fix.** A program whose standard error is a socket never gets the library by its path, and so stays on TCP. For `posix_spawn` that takes a look at the file actions, in glibc's layout or musl's.
The filter may allow only `fstat`, which cannot tell a Unix socket from a connection. So the rule covers a stream to journald too.

**Test.** `tests/bugs/upgrades/deleted_library_puts_error_in_launchers_stream.py`
