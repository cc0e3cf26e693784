# A forked reader's death showed a FIN just before its reset

**Found by.** A loop of `differential.sequences`, in one of 12 runs of 4406c496. CI then refused 6286845a for a failure of the same test and mix, whose sequence its summary did not show. So we do not know that it was this one.

**How it showed.** A server has an idle child. Each end has bytes unread in its ring, and the server is killed. The client's `poll` gave 8197 once, which is a FIN alone, and then the kernel's 8221. On busy cores a replay of the sequence failed within 30 tries:

    NEARWIRE_REPLAY=6,stand_by:1:0:0,send:0:3:14,send:1:4:375597,die:1:0:0

**Cause.** A reader that has forked may have an heir that half-closes, so its FIN counts as a death only once its kernel has [answered the recalled bytes](../endings.md). A read waited for that answer, and `poll` did not.

**Fix.** `poll` and `select` settle such a socket as a read does, and then look again. The replay passed 2,000 times on the same cores. CI's summary now prints the sequence of any failure.

Showing the reset at once would be cheaper, but an heir outside Nearwire that half-closes would then lose a healthy connection.

**What remains.** `epoll_wait` works out its events under the set's lock, where it cannot wait. So it may still report the FIN first, as TCP does when the bytes arrive just after the death. The read that follows gives the reset.

**Test.** The sequence is among the fixed ones of `differential.sequences`.
