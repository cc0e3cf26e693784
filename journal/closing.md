# A close waits for nobody

## The problem

Testers of the draft of 0.6.0 showed eight faults where a program closes, shuts down, exits or executes. They had three causes.

- A close on unread ring bytes must reset. It did so only in a process that had never had a child, an exit never did, and a failed `exec` never took it back.
- In the other cases the call waited a second for the writer's recall, for each socket, and with the agent away it then sent a FIN.
- A recall that found no room for 5 s reset a healthy connection.

## The decision

| The kernel lacks | The guest |
|---|---|
| Incoming bytes, at a close, an exit or an `exec` | Sets the socket to reset on close, by one function. Beside forked relatives it sets a mark too. A child that joins later takes both back, and so does a failed `exec` |
| Incoming bytes, at a shutdown for reading | Puts that half off until the ring's bytes have been read or recalled, since their arrival behind it would reset the connection |
| Room for outgoing bytes, at a close or an exit | Leaves them in the ring, as a killed writer does. It first notes in the slot that the reset stands for a FIN |
| The same, where the socket goes on or may have an heir | Waits for as long as the kernel has bytes to deliver, as TCP's write would have |

`tests/model/closing.pml` checks that the peer meets a reset exactly where TCP sends one. It fails with each of the old rules.
It also shows that the closer must look twice, at other holders and at the bytes, since a child can join, read and close between two of its steps.

## Options

- **A census at the close.** An idle child has no mark, so its own clean close would have become a reset.
- **No wait at all beside relatives.** A writer that is killed just after the close would cost the child bytes that TCP had delivered, since the slot's owner is gone.
  So such a call gives the recall 0.2 s at most. After one wait in vain the process makes none for 10 s.
- **Leaving the socket to the agent.** It would have to hold descriptors for as long as a client stalls, and its death would reset them all.
  The kernel also resets a closed socket that holds much while memory is short. Bytes in the ring need none of TCP's memory.
- **Leaving bytes in the ring beside an heir.** The heir could not write behind them, and its reset would read as a clean end. The model shows it.
- **Putting a shutdown off until every recalled byte has arrived.** That was the first try, and a tester hung readers with it in three ways.
  Bytes can wait for the window or a dead link for ever, and programs use `shutdown` to wake their own threads.
- **Waiting without any limit.** A forged ring would hang a server. So the wait needs bytes in the kernel's queue, and no more than a ring can have.

## What it costs

- A close on unread bytes makes two more system calls, or up to seven beside relatives.
- While TCP has no memory, a `shutdown` can wait for the reader, even on a socket that does not block.
- A close that may not block, has no room and may have an heir [still resets](bugs/forked_event_loops_close_without_room_resets.md) after 5 s without progress. Its reader gets every byte, and then the error.
- A reader outside Nearwire gets such a ring's bytes and then a reset, as it does a killed writer's.
