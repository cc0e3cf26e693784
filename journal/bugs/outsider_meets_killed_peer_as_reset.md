# A program outside Nearwire meets a killed peer as a reset

This bug is open. It is what remains of [a wider bug](child_meets_killed_peer_as_reset.md).

**How it shows.** A peer is killed with nothing unread, and the socket goes to a program with no guest. Its first write fails, where TCP takes that and fails the second. No byte is lost.

**Cause.** The peer's socket resets on close during a run, so this end's kernel socket is closed.

**Attempt.** A mark now tells every other guest what the reset stands for, and that is in the product. A program with no guest reads no marks.

**Why the rest stays.** The guest could connect the socket to a listener of its own that sends a FIN, as a refill does. We tried those calls on plain sockets, and gave the result to another program.

| The outsider's socket | Its peer's address | Its own port | A read and two writes |
|---|---|---|---|
| TCP | 10.0.0.2 | 7000 | End of file, 1, `EPIPE` |
| Today | `ENOTCONN` | 7000 | End of file, `EPIPE`, `EPIPE` |
| Connected anew | **10.0.0.1, its own** | **48086** | End of file, 1, `EPIPE` |

That would pass the script. But a program that checks its peer would take a stranger for a local client, for the sake of a write that is lost either way. So it is not in the product.

**Test.** `tests/bugs/fork_and_exec/outsider_meets_killed_peer_as_reset.py`
