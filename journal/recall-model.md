# Models of the recall

**The problem.** The recall has four parties that can act on one ring: its writer, its reader, the agent and that agent's
successor. Any but the reader may be killed at any step. Tests on real sockets meet few of those orders, so
`tests/model/recall.pml` and `holders.pml` try them all.

## Making the model small enough for CI

The first `recall.pml` had 24.9 million states with two bytes (63 s), and 49 million with a reader that knows nothing of
rings (137 s). Most of them differed only in values that nothing would read again. These changes were made together:

- The count of changes in the run's word became one bit for each party: whether the word is still what that party saw.
  That is all that a compare-and-swap learns from the count. The model therefore does not show the real count's wrapping,
  which takes 2^29 changes between one party's load and its swap. It used to take 32, which sixteen tries of a recall with no room could make, so the word now has 32 bits.
- A killed writer jumps to its end and clears its variables. Before, it stayed wherever it was, with all of them.
- The agent and its successor are one process that starts again.
- A recall clears each variable after its last use.

That left 1.9 million states, although the model gained two things: the agent's loan may be refused, and its last freeze
is no longer one step with the look before it. We then let the kernel refuse a write after a recall, so that two bytes
are enough for a second run.

| Model | States | Search |
|---|---|---|
| `recall.pml` | 2.5 million | 6 s |
| The same with the outside reader, which CI runs | 4.2 million | 11 s |
| The same with three bytes, under `NEARWIRE_LONG` | 19 million | 61 s |
| `holders.pml`, two processes and two slots | 0.2 million | 0.5 s |
| `holders.pml`, three processes and one slot | 3.9 million | 14 s |

The times are of single runs on a busy machine. Each model has ten planted bugs, and finds them all.

In `holders.pml` a kill was at first a flag that its victim would see at its next step. Three processes then did not
finish in 100 s. A kill is now a rendezvous, which leaves no state in between, and the mark has one byte in place of two.

## What was found

**A second thaw.** The agent can freeze a dead writer's ring again after its reader has thawed it. The reader then skipped
the bytes that had come over TCP a second time. `recall.pml` found this, and `Fact::kWasThawed` is the cure.

**A child that takes over an open run.** This came from reading the code beside the model. At first the child of a killed
holder carried on, unless a mark showed that a recall had been under way. That lost bytes in three ways:

- The agent froze rings too, and set no such mark. The reader skipped the frozen bytes, and read the child's.
- An agent that had borrowed the socket just before the death could send the ring's bytes behind the child's.
- With no race at all, a reader that sees only the kernel got the child's bytes without the ring's.

The child now resets the connection if the run was open, which the socket's linger shows. `holders.pml` checks that rule,
and `BUG_TAKE_OVER_A_RUN` is the lack of it. As a rule the agent has ended the run on the child's
descriptor by then, which `recall.pml` checks with `HEIR`. With two bytes that took 106 million states and 345 s, so CI gives
the writer one byte and the heir another.

**A run that begins after the seal.** The model with an heir found this at once. The writer saw an open ring, the agent sealed it and
found no run, and the writer then began one and was killed. Its heir wrote behind that run, and the heir's own reset read as an end of file.
A run now begins by a compare-and-swap, and a seal changes the word of an end that has none.

**A late agent removes the next slot's mark.** `holders.pml` found this. The agent sees that a run is over, and stalls. The
socket leaves its slot and takes another, and the agent then removes that one's `kRingsMark`. The model now assumes that a socket
gets no slot while it is on loan. A guest waits for a loan to end before it leaves, but only for a limited time.

## What the models leave out

`recall.pml` has one direction, and no wake-ups, epoll, shutdown or failed socket. Neither model checks that a reader
finishes, or which holder gets an error that the kernel reports only once. The heir in `recall.pml` writes only after the agent's recall.
A real one also does so with no agent, if its parent was killed just before it set the linger or just after it cleared it.

## The models that went

| Model | What it guarded | Now |
|---|---|---|
| `holders_idle.pml`, `childs_resend.pml` | An idle child gets every byte, and nobody overtakes a resend | `holders.pml`, where a child waits for a recall and resends nothing |
| `holders_taken.pml` | A taker's hand-back swallows no call | There is no hand-back. A taker marks and then looks, as a child does, but has no model of its own |
| `last_byte.pml` | A resent byte comes once and in its place | `recall.pml`, for any number of resent bytes |
| The old `holders.pml` | Holders read saved bytes once and in order, and rings have one holder | No bytes are saved, and the outside reader of `recall.pml` checks the order. Rings may now have idle holders |
