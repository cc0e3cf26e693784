# A deleted library put an error in a service's stream

**Found by.** A model, as what was left of [a fix](deleted_library_puts_linker_error_in_stream.md).

**How it showed.** The library went between the drop-in's look and the start of an inetd-style unit. The client got the linker's complaint.

**Fix.** The drop-in names no library to a unit whose standard error is its socket. `nearwire run --` before the command gives it one by descriptor.
A copy under `/run` would not do, since Debian mounts that `noexec`, and it could be deleted too.

**Test.** `tests/bugs/services/deleted_library_puts_error_in_services_stream.py`
