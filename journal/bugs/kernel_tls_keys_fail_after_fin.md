# Keys for kernel TLS failed after the peer's FIN

**Found by.** A model, while writing the manual of an earlier release. Another wrote the script.

**How it showed.** A program attached the layer, read the end of the stream and set its keys, which gave `ENOPROTOOPT`.

**Cause.** The guest put the layer off until it had keys, since a hand-back could not disconnect a socket that had it. The kernel attaches it only to an established
socket, and leaves that state as the FIN arrives, before any call of the program's.

**Fix.** [A recall](../recall.md) is an ordinary send, so the layer is now [attached at once](../socket-options.md), and the socket uses rings until it has keys.

**Test.** `tests/bugs/sockets/kernel_tls_keys_fail_after_fin.py`.
