# Needless resets after a clean end

**Partly replaced.** The hand-backs and hand-overs that this speaks of have given way to [the recall](recall.md).

## The problem

[The check of 0.3.0](checking-0.3.0.md) left a few resets untraced. Each came in place of an EOF, after every byte had been read, about once in 18,000
conversations of the soak of sockets that change hands. Reading the code had produced three guesses and no cause.

## How they were found

The soak spends its time on megabytes, and the faults lie at a conversation's end. A copy with messages under 300 KB, at most four rounds and a
migration every 0.3 s gave 25,000 ends a minute, in eight labs on 8 overloaded cores. A throw-away build logged the tenancy and header words whenever a writer
judged bytes lost, and every seal, sweep and copy of a channel. Each end also recorded its socket's linger. The first reset came within two minutes, and
those words named each cause.

| What the record showed | Cause | Fix | Test |
|---|---|---|---|
| The reader still had linger {1,0} as it exited | It had saved its bytes for a splice, left its slot and read them. The agent came later, and undid its change only for a ring that was marked as drained | The agent also reads the socket's count of unread saved bytes | `LateResetOnClose` |
| The header said that the reader had died, and it was alive | A departure closes the VM's door, which shuts each waiting call for reading and then hears it. A guest that had just called a restarted agent thus had `POLLRDHUP`, which counted as its death. So nobody set its reset-on-close | Only `POLLHUP` counts | `Adoption.AGuestWhoseCallWasCutShort…` |
| A generated sequence: send, the reader's parent is killed, migrate, the child shuts down | The agent set nothing for a dead process, though its child held the socket. After the migration the writer could not see the child read | If the channel was ever inherited, the agent looks for the socket in the VM's other processes | `test_an_orphan_gives_the_true_end…` |

The second was the commonest: 5 in 139,000 ends with an agent restart every 0.2 s. The first came once in 77,000.

The same sequences found a writer that never returned to rings. A later byte that TCP has acknowledged proves the ring's bytes safe, but a writer that had ever
forked did not use that proof, since a hand-back by another holder empties the send queue for a moment. It now checks the hand-back's stamp instead.

After the first two fixes, the same narrow soak ran 190,000 ends with an agent restart every 0.2 s and no reset.

The manual's second soak, of 240 s with 24 pairs and every fault, then ran three times. With `NEARWIRE_EAGER=1`, seeds 911001 and 911002 checked 29 GB with no breach.
With default settings, seed 921001 checked 15 GB with no wrong result, but rings carried 3% of it where 5% is required.

## Options for the orphan

| Option | Verdict |
|---|---|
| The writer trusts a FIN if the dead peer has an heir | Wrong. An heir that is killed sends the same FIN |
| Every child sets the linger at its birth | Costs each `fork` a call for each socket, and makes a clean exit a reset |
| Search the VM at every death on unread bytes | A killed server with 250 channels would cost 250 walks of `/proc` |
| **Search only if a child has inherited the channel** | One word in the channel, written at the first such `fork` |

A successor's sweep makes no such search. So a death while the agent is away, followed by a migration, can still end in a needless reset.

## Wrong guesses

For the second cause we suspected, in turn, a sweep that missed a process, a slot without a lease, and a bell rung on a reused descriptor. One log line
of `dead true` beside `departed true` ended that.

## Two hangs that were not

Twice an end "never finished". Both had begun 1.0 s after the run's last migration, which had lost their SYN. The soak read its record once to see that all was
over, and again to judge it, and they began in between. It now judges the record that it saw.

The blocked reader of chaos seed 70007 is still not explained. Reading found one way to lose a wake-up: a writer that is frozen after it has claimed the reader's
request kept the reader's own process from waking it for the kernel's news. That is fixed, and `chaos.claimed_wakes` hung without the fix. But in that run nothing was frozen.
Twelve chaos runs of 120 s, with 2,160 migrations and 765 GB, did not repeat it.

## Other differences that load and chance found

| Found by | Cause |
|---|---|
| `SharedEpoll.ChildArmsAOneShotAgain`, in 16 of 150 runs on two busy cores | A one-shot watch that only the guest had fired stayed armed in the kernel until a spawning parent ran again. The child now tells the kernel. None of 144 runs failed then |
| A generated sequence, 1 in 62,000 | A watch went back to the kernel when a child joined its set, and forgot an edge for bytes that the child had read. Two hand-written cases did not repeat it, so the driver now begins with the sequences themselves |
| Another, 1 in 124,000 | A wait had shown the reset for a peer's death before the kernel had it, and so swallowed the kernel's next edge. That edge also stood for the program's `shutdown` |
| Two of 194,000 | A child that saved its ring's bytes for a splice got an extra edge. Having left its slot, it compared its watch with the count that it had at its birth |
| The first run with a fixed seed, on a busy machine | A writer left its slot at once if its reader had shut down, without waiting for the agent to set reset-on-close. A death just then broke no pipe. It now keeps the slot as for any other reader. A hand-over waits 2 s for that, and then goes on without a reset |
| Another, 1 in 122,000 | An orphan kept `SO_OOBINLINE`. From reading: the agent's search for it ended after it had read its saved bytes and taken a new slot, which removes their mark. The agent now leaves alone a reader that has set the options itself |

Fresh sequences thus went on finding a difference in every 100,000 or so, each of a new kind. A test run has 4,500, so one in twenty or thirty would have failed for a fault
that its change had not made. Under `ctest` the seed is now 1, the first that was tried. Long runs with fresh seeds are made by hand.

At 81929a1, one run of 108,288 sequences with fresh seeds, a third of each mix, showed no difference. Its size was fixed beforehand. Given the earlier rate, that does
not show that none is left.

## A socket that is passed back

A process that was passed a socket which it held used to get a second record, and repaired its holder's mark later. It now finds the first record by `SO_COOKIE`.
A search of all sockets would cost a server with 12,000 of them that much for each passed descriptor. A hash table that is always kept would dirty more pages at
each `accept` of a forking server. So the table is built at the first search.

## The child of a vfork

Its `poll`, `select`, `epoll_wait` and `FIONREAD` did not see ring bytes. Reading the entry code showed worse: a `read` of a descriptor that the child had
copied went straight to the kernel, past the ring's bytes, because the copy has no word in the parent's table.

| Option | Verdict |
|---|---|
| Hand the bytes back at the copy | Every `posix_spawn` with a socket as its input would need an agent again |
| Put a placeholder in the parent's table | Other threads would meet it, and two children at once would clear each other's |
| **The entry tests for a vfork child where it already tests for owed wake-ups** | The two flags are adjacent bytes, so it adds no instruction |
