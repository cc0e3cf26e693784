# A zero-copy send delivered wrong bytes

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A blocking `send(MSG_ZEROCOPY)` that had to wait for room was reported complete while the kernel
still needed its pages. The program reused the buffer, and the peer got 3.5 MB of 32 MiB wrong.

**Cause.** No write may sleep in the kernel while its socket has a slot, so the guest made the call as many non-blocking
ones. Each had the flag, and so took a completion number of its own.

**Fix.** Only the first kernel call that takes bytes has the flag. The rest of the buffer is copied, so the one number
covers all that the kernel refers to. The plan was to pin such sockets to TCP, but a pinned socket with unread ring
bytes still may not sleep in the kernel, so this was needed in any case, and it is enough.

**Test.** `tests/bugs/sockets/zerocopy-send-delivers-wrong-bytes.py`. `Writing.AZeroCopySendThatWaitsHasOneNumber`
checks the number itself.
