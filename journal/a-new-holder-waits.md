# A new holder waits until nothing is owed

## The problem

A forked child learns of its parent's rings only from marks on the socket. Testers found a dozen ways in which it passed bytes that were still in a ring, or gave up on a healthy connection.
They had two causes. Seven places removed a slot's marks, each by a rule of its own, and three did so with bytes owed. And five timers ended the child's wait, whether or not anybody could have acted in that time.
The model had missed both, since none of its closes left a run open, and it had no incoming ring.

## The rule

`src/protocol/wire/slot_marks.hpp` computes from the slot which marks may go, for the guest and the agent alike.
The child has one wait, in `src/guest/socket/changing_hands.cpp`. Where giving up would cost bytes or the connection, time counts only while an agent reads its requests, and has not taken the socket in hand.

| It waits for | An agent runs | It is paused | None listens |
|---|---|---|---|
| A living holder's run | 5 s | No limit | 60 s |
| A killed holder's run | 2.5 s | No limit | 10 s |
| A refill, by the agent or through it | 0.5 to 2 s | No limit | 2 s |
| A refill by a holder that it has signalled | 1 or 2 s | The same | The same |
| The peer's bytes, on a living connection | 1 s | The same | The same |

A process that has just given up waits only 2 s for each further socket.

## Wrong guesses, and what was not taken

- A close that leaves its run to the agent must leave the mark too, and the agent removes it afterwards. We first had a relative look for the agent's lock after it had marked its new slot. The model showed the agent removing the new marks and letting go in between. So it looks first.
- The last row could wait without limit too. But those bytes are only late, and every `exec` or `splice` would then stall for as long as the agent is paused.
- A killed holder's child could wait 60 s as well. Nobody but an agent can help it, and one that a service manager restarts is back well within 10 s.

## What it costs

The fast path is as it was. A child that could only have failed now stalls for as long as the agent is paused, even in a call that should not block.
A socket with relatives makes one more system call as it takes a slot. `wire::RecallSocket` has a descriptor in a field that was unused.
