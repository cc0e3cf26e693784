# Keys for kernel TLS fail after the peer's FIN

**Found by.** A model, while writing the manual of an earlier release. Another wrote the script.

**How it showed.** A program attached the layer, read the end of the stream and set its keys, which gave `ENOPROTOOPT`.

**Cause.** The guest [puts the layer off](../socket-options.md) until it has keys, and the kernel attaches it only to an established
socket.

**Fix.** None, and the bug is open. Attaching it at once would keep every program of some OpenSSL releases on TCP.

**Test.** `tests/bugs/sockets/kernel_tls_keys_fail_after_fin.py`.

**An attempt.** We attached the layer at the program's first call, and the script passed on Debian's kernel. Such a socket must then stay on TCP, since [a hand-back could not disconnect it](../socket-options.md), so we did not keep that.
No later moment will do: the kernel leaves the established state as the FIN arrives, before any call of the program's.
