# TCP_USER_TIMEOUT ignored a request to a paused peer

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** A client with a `TCP_USER_TIMEOUT` of 2 s sent one request to a paused VM. It was still waiting after 15
s.

**Cause.** The kernel's timer needs a byte in flight. Only a later write put one there, and this client made none.

**Fix.** A socket with that option now asks the agent to tell of a reader that stands still, as [one with
keepalive](keepalive_ends_request_to_paused_peer.md) does. If its bytes have been unread for 100 ms, it then ends its rings
and sends the last byte over TCP.

The timer starts up to 2 s late. It needs the agent, and a reader that stands still on every connection of the channel, as a
paused one does. Such a connection also leaves its rings for a while if a living reader ignores it for a second or two.

**Test.** `tests/bugs/sockets/user_timeout_ignores_request_to_paused_peer.py`.
