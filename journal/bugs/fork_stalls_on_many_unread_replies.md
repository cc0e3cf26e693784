# A fork took minutes after a write to thousands of clients

**Found by.** A model, as an independent tester.

**How it showed.** A server wrote to 9,000 clients and forked before they had read. The fork had not returned after 100 s, with the agent idle.

**Cause.** Most of the fork's requests to the agent found no room. It asked again for each socket in turn, after 125 ms, and each success renewed its patience.

**Fix.** A repeated request comes after 1 ms, and covers the whole channel. A call has one second of such waiting in all, after which [the last
byte](../the-last-byte.md) guards the rest.

**Test.** `tests/bugs/fork_and_exec/fork_stalls_on_many_unread_replies.py`
