# A reader that dies on unread ring bytes

**Partly replaced.** The hand-backs and hand-overs that this speaks of have given way to [the recall](recall.md).

Partly superseded. With [the state machine](socket-state-machine.md) a writer keeps its slot, and never waits for the agent.

## The problem

A process that dies with bytes in its kernel's receive queue sends a reset. With the bytes in a ring it sends a FIN,
and the writer must not take that for a clean end. Release 0.1.0 left four holes, each known from a case or from
generated sequences:

1. `poll` showed a plain hang-up, and writes succeeded, until the agent noticed the death.
2. A writer that left its slot, as at `fork`, waited 20 ms for the agent to set the reader's linger, and then trusted it.
3. The agent said "done" even if it could not reach the reader's socket, because the reader was just then dying. This one
   came from reading the code.
4. The guest resets the connection by disconnecting it. The dead peer's last bytes could then not be handed back, and an
   error that the guest held was lost with the socket's next holder.

A fifth has the same root, bytes that the reader's kernel cannot see. With them missing, an urgent byte is at the head of
the kernel's queue. The kernel takes it for one that the reader has reached, and drops it when a second one arrives.

## Options

Only the last two were built. The others were weighed by argument.

| Option | Verdict |
|---|---|
| Linger {1,0} for as long as a socket has a slot | Every exit without `close` becomes a reset, and loses what was unsent |
| The leaving writer takes its last byte back and sends it over TCP | Needs no agent, and fixes the urgent byte too. But the two ends must agree on who has that byte, which puts a fence in every small read. The byte also raises an edge, and is missing from `FIONREAD` while in flight |
| A robust futex in the channel, which the kernel marks at a death | The only news of a death that needs no system call. But the list is per thread and is glibc's, and its links would lie in memory that the peer can write |
| Wait for the agent without limit, or reset after a limit | A paused agent would stall every `fork`, or cost healthy connections |
| Wait a while, then remember the doubt; a child takes any FIN for a loss (1394aba) | Exact in the process that wrote. But a child got a reset on a healthy connection, even with the agent long back |
| **The same, and the child inherits the channel** | Exact in both. The channel must be retired first, or the child could read its parent's later connections |

## What is done

`src/guest/lost_bytes.cpp` has the one function that judges the bytes: safe, lost or unknown.

- `poll` and `epoll` judge a FIN as soon as the kernel shows it. They hold locks that a reset may not be made under, so
  they report the reset's mask, and leave a note that the next call acts on first.
- A thread that writes behind unread bytes asks the kernel at most every 200 µs.
- The leaving writer waits until the agent has taken its message, for at most a second in ten. It tells that from its own
  session socket's queue, which the peer cannot forge. The 20 ms had been a ration against a peer that clears the flag.
- If the bytes are still unguarded, the socket goes on looking at the slot that it left. At a `fork` the parent tells the agent
  to end that channel, and the child keeps it mapped until its doubts are over. Before the socket goes to other code, the guest waits for an agent as a hand-back does.
- The same goes for a session that ends, as when the program runs out of descriptors. At first the channel was then unmapped, and
  any FIN counted as a loss, which reset healthy connections. But a mapping needs no descriptor. Keeping it until the doubt is over
  removed the wrong answer, and a state with it.
- The agent sets `SO_OOBINLINE` with the linger, which stops the kernel from dropping the urgent byte. `MSG_OOB` and
  `FIONREAD` would then answer wrongly, so with urgent data pending they first have the bytes handed back.
- A hand-back rebuilds a disconnected socket towards a made-up peer, and can leave an error behind the bytes.

The reset and the hand-back wake epoll watches. That is dealt with in [echoes.md](echoes.md).

## What went wrong

- The first version took a closed socket for proof of a FIN. Within 3,000 sequences, four steps showed otherwise: a socket
  that is shut both ways is reset by arriving data, with its peer alive, and `poll` went on showing an error that the
  program had already taken.
- A hand-over first took any answer from the agent as proof of safety. But an agent that finds the reader dying guards nothing, and
  the FIN is then still to come. A race that kills the reader within a millisecond of the hand-over gave a clean end in 244 of 573
  tries. No generated sequence can show that, since a step begins only when the last is over. The hand-over now waits up to a
  second for proof, and resets without it.
- The same race then still failed about once in 70 tries. After a fork both holders found the loss, and the parent cleared the
  kernel's error, which the child had just handed back. With both fixes, 4,562 tries had no wrong answer, beside agent kills,
  pauses, drains and migrations.
- Bytes that repair mode puts in a receive queue wake nobody. An epoll set that looked between the reconnection and the refill
  never heard of them, which failed a case about one run in seven on a busy machine. The rebuild now ends by setting
  `SO_RCVLOWAT` to its own value.
- A case expected one edge from a reset while it spun on `epoll_wait`, and failed on plain TCP. The kernel wakes watchers
  twice for a reset.
- A socket remembers a FIN after it has closed, and then answers reads with 0 ahead of a pending `ECONNRESET`. A rebuild must
  restore that mark for `MSG_OOB` to work, and must not when it is given the error. `TCP_INQ` shows the mark.

## The agent's options, left behind

One case in a routine run read an urgent byte as data. Repeated under load, the urgent cases failed 3 times in 32,000 runs. The
writer's second report, which it sends only to learn that the first is done, made the agent set the reader's options a second time. A
reader that left just then found the first time done, did not wait, and put its own values back too early. Its socket kept
`SO_OOBINLINE`, and an abortive linger that would have turned its close into a reset. The agent now sets them once, and 64,000 runs passed.

Reading that code showed two more ways to the same result, which no run had. A reader waits only about 20 ms for an agent that has begun, so
the agent now undoes its change if the reader has drained and left meanwhile. And a probe that crossed a `shutdown` said "done" with nothing set.

## The survivor's own address

The disconnect clears the socket's address unless the program bound it, and a reset from the peer does not.

| Option | Verdict |
|---|---|
| Shut the socket down instead | Not built. It stays open until the dead peer's kernel answers, and then raises a second edge |
| Bind it again | Not built. An accepted socket's port is its listener's, and binding the address alone clears the port |
| Have the agent rebuild it | Not built. Handing a dead socket on would then wait for an agent, for the sake of a log line |
| **Remember the address, and answer `getsockname`** | Exact in the process and its children, and in guests that [get the socket later](bugs/new_holder_loses_own_address.md). Other holders still see the wildcard |

## A seal is not a linger

One soak of hand-overs had a clean EOF after lost bytes, in 1 of 12,948 ends. A writer took a sealed channel as proof that its reader's socket
had the abortive linger. The agent that made a channel sets both at once. Its successor visits one process at a time, so a reader that died
between its writer's visit and its own sent a FIN, and the writer believed it. With 300 processes between the two, that happened 5 times in 5.

The sweep could set the other end's linger first, but it knows that process only from the memfd's name, which a guest can forge. It could make
two passes, which would double a recovery. The writer now believes a seal only if the reader's linger is marked as set.

## An error behind the FIN

A writer that found a loss trusted any error that its kernel's socket already had. But after a FIN the kernel answers reads with 0, ahead of an
error that came later: a keepalive probe's reset, or a crash verdict. Of 32 ways to meet that, 28 differed from TCP, and 24 as a clean EOF. The
guest now takes such an error and holds `ECONNRESET`. It must leave any other where it is, for the socket's other holders. `TCP_ZEROCOPY_RECEIVE`
with no buffer tells the two apart without clearing the error.
