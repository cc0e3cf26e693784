# A VM's end aborted a finished connection

**Found by.** A model, as tester. Release 0.5.0 has it too.

**How it showed.** A job had all its bytes and its FIN acknowledged, left the network and exited. The receiver's socket showed `POLLERR`, and HAProxy dropped the upload.

**Cause.** A socket with its peer's FIN was spared only after a container's exit, and not after the end of a VM's `--pid`.

**Fix.** It is spared after every death that a host has seen, until it is written to. No call waits on such a socket, so no error is owed before that. A host that falls silent still costs such sockets.

**Test.** `tests/bugs/crashes/vms_end_aborts_finished_connection.py`
