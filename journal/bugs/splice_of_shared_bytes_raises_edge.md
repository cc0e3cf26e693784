# A splice of shared bytes raised an edge

Generated sequences found it before any release had it.

**How it showed.** A server with an edge-triggered watch forked on an unread ring byte, and spliced that byte. Its next wait
reported an event that TCP does not give.

**Cause.** The first fix for [a killed splicer](killed_splicer_repeats_bytes.md) had such bytes handed back, which wakes the
socket's watchers.

**Fix.** A process that has the socket in an epoll set splices its saved bytes with no hand-back.

**Test.** `tests/bugs/epoll/splice_of_shared_bytes_raises_edge.py`.
