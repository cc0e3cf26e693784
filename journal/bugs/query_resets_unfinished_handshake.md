# A query reset a connection whose handshake had not ended

A model found it, in a soak. The client's last ACK was held up by a queue and then by a partition. Release 0.3.0 did not have it.

**Cause.** The server had only a request and no socket, so its agent [called the other end gone](../asking-the-peers-agent.md). The address had had a death two
minutes before, and a new worker or a doubt makes every silent socket seem older than the news of that.

**Fix.** A miss resets no socket that has had only its SYN acknowledged, unless it is older than the death itself. Nor does it reset one that heard its
peer over 10 s after the next owner began.

**Test.** `tests/bugs/crashes/query_resets_unfinished_handshake.py` shows it.
