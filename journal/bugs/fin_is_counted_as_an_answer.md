# A dead peer's FIN was counted as an answer

**Found by.** A model, from one failure of `Death.LastBytesOfAPeerThatDiedOnUnreadOnesSurviveAHandOver` in a full run. No release has it.

**How it showed.** A peer died on unread ring bytes, and its partner read a clean end. That case then passed 7,664 times running on the same
build. With a holder in doubt that polls by reading, about one connection in eight showed it.

**Cause.** [A new byte from the peer is proof](../the-last-byte.md), and the guest allowed for a FIN in the kernel's count by the socket's state.
It took both from one `TCP_INFO`, but the kernel reads the state before it locks the socket. So a FIN could be in the count and not in the state.

**Fix.** The state is read again after the counts.

**Test.** `tests/bugs/sockets/fin_is_counted_as_an_answer.py`.
