# Rings beside a child that leaves its sockets alone

**This design has been replaced** by [the recall](recall.md).

## The problem

Since [changing hands](changing-hands.md), a connection was on TCP for as long as a forked child held it. Redis forks for each snapshot,
and its child never touches a client's socket. On eight cores it fell from 1.4 million requests a second to 74,000 until the save ended.

The child may yet use the socket, at any time. It must then find the bytes that are unread in its parent's ring, even if the parent is asleep
or killed, the agent is frozen or gone, or the VM has moved.

## Options

| Where the child finds the bytes | Verdict |
|---|---|
| It asks the agent, as a taker does | Tried. The rate held, but the child got `ECONNRESET` if the parent was killed, and after 5 s if the agent was frozen |
| The same, and the agent keeps a dead holder's bytes | Not built. After a migration the only copy is in the parent. With no agent, a parent in `waitpid` and its child wait for each other |
| A hidden process that shares the parent's memory | Not built. It shows in `ps`, and the kernel's out-of-memory killer takes it with the parent |
| The channel's descriptor, left in a Unix socket | Not built. It would still name the old host's memory after a migration |
| It inherits the channel, and rings go on through the fork | [0.3.0's design](rings-outlive-a-child.md). A child could read closed connections' bytes in the pool, and holders shared a ring's position |
| **It inherits the channel after that has been emptied** | Chosen |

**Wrong guess:** that the child must not map a channel, so that nothing sound was left. What it must not see is another connection's bytes.
A fork already ends every ring, so for a moment nothing in the pool is needed.

## What is done

The fork ends rings and saves unread bytes, as before. For each busy channel the parent then waits up to 20 ms until every chunk is free, and
the peer has left the slots of closed connections. It punches the whole pool out, and lets the child inherit the mapping.

- Each socket of that channel may take one more slot there. One shared word decides between that and the child's waking.
- The parent keeps that slot's tenancy until the child has woken or died, even if it closes the socket. So the agent reuses nothing.
- Any call that reaches the guest wakes the child, apart from opening a file, closing a listener, `fcntl` on other files, signal actions,
  scheduling, `prctl` and exit. The child seals the slots, saves their bytes with the code that a fork uses, and unmaps the channels.
- Parent and child give the backstop one token, so that it turns back the child's unseen calls too.
- Later connections get a new generation of lanes, and a guest declines a slot for them in a channel that it has shown. A child could keep its
  mapping for ever, so the channel is never used again. Once the child has gone, its sockets move to a new one.
- A writer does not take such a parent's death for a loss. The agent sets reset-on-close through the orphan.

`holders_idle.pml` came first. Its agent only reuses slots, and its parent is killed at any step. It finds each of six planted bugs. Three are
orders that look harmless: removing the old count of saved bytes before the word has decided, giving the slot back after saving, and
[resending a last byte](the-last-byte.md) once the child may have written.

## What it costs, and what is left

- A fork that shows channels costs a new channel for each. So only channels with 1,200 calls and traffic in the last second are shown, at most
  four times a second. That pause doubles, up to 64 s, with each child that wakes, as one does before `exec`.
- A peer that does not read within the 20 ms delays the fork by that much, and its connections use TCP until the child has gone.
- So do connections whose rings end while the child lives, by a migration, a drain or a second fork, and those of a process with `RLIMIT_AS`.
- A waking child waits up to a second for proof that its parent's last writes are safe, as a fork does.
- [Breaking it](resets-beside-an-idle-child.md) closed most of the ways to reset a connection, and lists the rest.

## What it gains

Redis's GETs in the second that begins with `BGSAVE`, over those of the second before, by [measure.py](alternatives/holders/measure.py).
Server and client shared two cores with compilers at low priority. The child sleeps between keys, so it takes no core.

| | Each save | Requests a second in the save |
|---|---|---|
| Before | 0.11, 0.11, 0.09 | 43,000 to 82,000 |
| After, in turns with those | 1.02, 1.04, 0.62 | 371,000 to 379,000 |
| After, alone | 0.94, 0.97, 1.04, 0.84, 0.78, 1.21, 1.17 | 302,000 to 386,000 |

The median of the ten is 1.0. The 0.62 followed an unusually fast second, of 600,000.

In 30 s of `soak_hands.py --heirs`, with 32 migrations and 14 faults of agents, 410 ends were passed to a worker that then forked. Of those, 209
went to an idle child with bytes unread in the parent's ring, 79 as the parent was killed. Nothing was lost or reset.
