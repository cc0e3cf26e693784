# Edges that the guest causes

Superseded by [who reports a socket](watches-and-the-kernels-set.md#what-was-given-up): a hand-back's edge is no longer hidden.

## The problem

A hand-back rebuilds the kernel's socket, and the reset for a dead peer disconnects it. Both wake the socket's epoll watches, so an
edge-triggered program gets an event that plain TCP would not give: an echo. It merges with any true edge from before or after, and
dropping a true one is a hang. So the guest must know two things: was an edge waiting before the change, and did one come after it?

## Did one come after?

| Option | Verdict |
|---|---|
| Take the echo out of the program's set | Not built. It takes other descriptors' edges with it |
| Remember the socket's state, and drop the next event if that is the same (until bcee538) | A guess at the kernel's rules. It needed hooks in `send`, `shutdown` and `setsockopt`, and still differed once in about 100,000 sequences |
| Teach that state about the low-water mark | Not built. Bytes that reach the mark and are read before the wait raise an edge, and leave no trace in the state |
| **A private set with the same registration, from the end of the change** (a1c34e3) | The kernel itself says whether it woke that watch. The three hooks are gone. It costs a descriptor for each set that has had an echo |

The one difference was bytes that arrive and stay below the mark: they change the state, and wake nobody. A case for the whole kind
showed a second, a watch for `EPOLLOUT` alone, which arriving bytes never wake. The state is still compared, but only across the change
itself, when the private set is not yet listening.

## Was one waiting before?

The kernel tells only whether the whole set has any event. That settles it for a quiet set, and the socket's own mask does for a watch
with nothing to report.

For a death in a busy set, the guest knows the answer: a watch that has reported the loss has heard all that there is. For a hand-back
in a busy set it does not, and a watch that has something to report still gets the extra event. These were weighed, and none was built:

| Option | Why not |
|---|---|
| Empty the set first, and keep its events | An event kept for a descriptor that the guest does not follow may outlive its registration, and is lost at `exec` |
| Put a marker in the set first, since the kernel reports in order of arrival | One descriptor for each hand-back. Another process would see it, and two threads could take marker and edge in the wrong order, which loses the edge |
| Listen in the private set whenever a socket is on rings | A second registration for every connection, to remove an event that no correct program minds |
| Infer it from the guest's own reports | The program can learn that a socket is full in many ways. Missing one loses the edge that says it has room |

## What went wrong

- The state first included the bytes sent, so that news of room could not be dropped. One write between the hand-back and the
  wait then brought the echo back: twice in about 49,000 sequences of the endings mix.
- The first case for a death in a busy set passed on the old code, because the agent noticed the death before the program did. The
  test that fails there pauses the agent.
- Repeated, that case failed 3 times in 200 for another reason. The agent seals a dead peer's rings a moment before it posts its
  notice. In between, a watch without `EPOLLRDHUP` took the FIN for data, and showed a plain `EPOLLIN` before the reset. With that
  fixed, 2,000 runs passed.
- The opposite fault exists too: a wake-up of the kernel's that finds nothing to report, because the unread bytes are in a ring.
  `shutdown` is one, and the guest now raises that edge itself, as it does for `SO_RCVLOWAT`.
