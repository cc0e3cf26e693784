# A close on recalled bytes read as a clean end

**Found by.** A model, with the soak, as an independent tester of [the recall](../recall.md). It is in no release.

**How it showed.** A server had seen a request, and its VM was paused. The ring was recalled, and those packets were dropped. The server then closed with the request unread, and its client read an end of file where TCP gives a reset.

**Cause.** The bytes were in neither the ring nor the kernel's queue, so the close sent a FIN.

**Fix.** A socket that meets a frozen ring notes the count that its kernel must reach. A close or an exit before then sends a reset.

**Test.** `tests/bugs/sockets/close_on_recalled_bytes_reads_as_clean_end.py`
