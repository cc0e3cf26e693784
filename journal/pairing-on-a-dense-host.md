# Pairing on a dense host

**This design has been replaced** by [tickets and claims](birth.md).

This follows [pairing in rounds](pairing-in-rounds.md) and [connections that are too quiet](too-quiet-for-rings.md). The machine is that of [cold turns](cold-turns.md).

## What a pairing is worth

With every connection offered, a pairing cost about 235 µs in the agent and 200 in the two guests, nearly all of it in cache misses that no one function dominates. A message on a ring saves 21 µs.
We logged the calls of 50,000 ends as they closed, and replayed the rule for offers on them.

| A slot is taken to cost | Messages on TCP | Connections paired | µs a message for both, if a pairing takes 450 | If 300 | If 200 |
|---|---|---|---|---|---|
| 20 calls | 25% | 29% | 8.5 | 7.5 | 6.8 |
| **10** | 19% | 40% | 8.3 | 6.9 | 6.0 |
| 5 | 14% | 53% | 8.6 | 6.8 | 5.6 |
| Nothing | 8% | 85% | 10.6 | 7.7 | 5.8 |

A message costs 46 µs in all. So free pairing would save about 12%, and the threshold hardly matters.

## Options

| Option | What became of it |
|---|---|
| Two processes that share a channel take a slot by themselves | Not built. Only root can read sequence numbers, so a process could claim its neighbour's connection by guessing a port |
| Offers and answers in the mailbox | Not built. By the profile it would save 70 µs a pairing, or 1.5%, for a second protocol |
| Skip the 13 `getsockopt` calls of a socket that never had an option | Not built. They are warm, and take about 4 µs |
| **A refusal says what pace would have done** | Chosen. One refusal had held a service to an eighth of that gap, so it offered nothing, and got no slot to undo that |
| **A connection's company in a channel counts by its square** | Chosen. With no refusals at all, 84% of bytes were on rings against 73%. With these two rows it was 81%. Each is one run |
| **Hash offers and channels, ask an empty firewall once a batch, and fill a pool in one call** | Chosen, and not timed alone. `bench pairing` gave 41,000, 25,100 (under a profiler), 53,800 and 24,300 against 23,400, 36,800 and 28,600, which proves nothing |
| **Tick and probe 128 channels at a time** | Chosen. A tick of 5,500 had held a core for 10 ms. Not timed alone |
| Rest for 100 ms | The agent took 0.17 cores against 0.21 at 16 ms, side by side and twice. But p99 was 25 and 46 ms against 18 and 16 |
| **Rest for 32 ms, and hear a process with busy offers at once** | Chosen |

A second epoll set has the sessions that are new, or whose last offers had a call every millisecond. Their messages end a rest. So brief and busy connections no longer wait on a host with 32 sessions,
except for a process's first after quiet ones. A quiet process's request to grow a pool, or its death, may now wait 32 ms.

## Fixed sizes

The limit of 50,000 channels was the kernel's limit on the agent's mappings, and now follows `vm.max_map_count`. More than 50,000 were not tried.
A set still scans 32 channels at most. That limits no peers, since the rest are heard by their bells, and a dense host's quiet sets scan none.

## Attempts to break it

A model that did not write it left 300 channels idle for 14 s, behind a firewall that forgets after 6 s. It then passed five sockets with unread bytes to other programs, and drained the other 295 with unread bytes. Nothing was lost or reset.
Twenty bursts of 16 MiB on those quiet channels took 20 to 70 ms each, against 25 to 248 on a5e49123. Rings carried 9% of them, against 14%. That is one run each, side by side on busy cores.
