# A late map resets a connection whose ring has unread bytes

This bug is open. Release 0.5.0 does not have it.

**Found by.** The port of the tests of socket maps to [the recall](../recall.md).

**How it showed.** A recall is an ordinary send, so a map that had taken the writer since its ring write got those bytes. One that adds a header gave `traced: POST /a` for `POST /a`, with no error.

**What we did.** The recall asks before and after each send whether a map's program gets the socket's sends, and resets the connection if so. The guest and the agent share that code.
The reader [still gets the ring's bytes](../keeping-recalled-bytes.md) before that reset.

| Option | Verdict |
|---|---|
| Reset in any map | Not built. A map with no program, or one for arrivals, changes no send |
| **Ask whether sends meet a program** | Chosen. TCP's `sendmsg` refuses a control message that is cut short, and `tcp_bpf_sendmsg` ignores it. Only a socket that is in a map is asked, so others pay two calls for each send of a recall |
| **Let the reader empty the ring first** | Chosen too, for a writer's own recall. It waits a second at most. Otherwise a tracer that joined would reset a share of all busy connections |
| Send, and compare the kernel's count | Not built. The reader may have the changed bytes by then, and a change of the same length does not show |
| Send by a redirect from a map of the agent's, which passes the socket's own program by | Not built. It needs the agent for every such recall, and [a map of our own](late_map_misdirects_refilled_send_queue.md) went wrong on Linux 6.1 before |

**The price.** A program that only redirects would have delivered the bytes whole. Five cases in `test_rerouting.py` relied on that. One now reads while its writer waits, one puts only the reader in the map,
and three use maps with no program for sends.

**Test.** `tests/bugs/networks/late_map_resets_unread_ring.py` is an expected failure. `test_no_map_acts_on_bytes_that_were_written_before_it_came` guards the silent case.
