# Tests of the guest that failed by chance

## The problem

Two bug scripts had failed in a whole run, and [more were likely](tests-that-failed-by-chance.md). About 400 tests of the guest's behaviour then ran in a loop,
up to 20 at once on five cores of a busy machine. Seven of about 2,000 runs failed.

## Faults in the product

| Seen as | Cause | Change | Before | After |
|---|---|---|---|---|
| `early_room_blocks_polled_write` hung | [A reader withdrew room that its window had promised](bugs/withdrawn_room_drops_packets.md) | It keeps that room | A new script: 20 of 20 | 0 of 40 |
| `ss` said `pairing` for `shared` | A refused socket is offered again, and showed as `pairing` until each answer | It keeps the refusal's reason, unless the agent has examined the new offer and kept it | 4 of 200. With 300 more looks, 20 of 20 | 0 of 60 |
| `assess` foretold 0.6% for a real 81% | Inferred: its search of every process's descriptors took the whole watch, so no reading caught a connection | The search has a thread of its own | 2 of about 6 | 0 of 50, with the changed script |

**Wrong guess:** that `pairing` lasted for over 3 s. The script had seen `shared`, and then looked once more.
Judging only the first look would have passed, but an operator would see the same flicker. Keeping the reason in the guest alone would have left it there for good, if the peer never offers.

## Slowing the agent found more than looping

Three failures were of one kind: a warm-up of a fixed number of exchanges, over in 50 to 120 ms, ended before the agent had paired the connection.
The loop would have needed days to find every such script. A build whose agent waits before each round of offers (`Pairing::send_batch_soon`) found them in minutes.

| Delay | Rigs | Scripts that failed for it, of about 400 |
|---|---|---|
| 250 ms | As they were | Over 70 |
| 250 ms | With `rig/warming.py` | 2 |
| 700 ms | The same | 9, of which 6 were then changed |

The last three add the delay up over many connections, or need short ones to pair. They were left.

The last 30 exchanges of a warm-up now come slowly while they still go by TCP. More exchanges would have been simpler, but many servers count them.
`guest.offers` and `guest.many_peers` pause likewise, within the tenth of their bytes that may go by TCP.

## Other changes to tests

| Test | Weakness | Change |
|---|---|---|
| `poll_reports_room_in_hand_back` | This open bug was a race. It showed in one try of three, and in none of 30 with the slow agent | A tracer holds the agent: 60 of 60 |
| `assess_takes_busy_connections_for_short` | The real share fell to 81% under load, and 69% would fail | It waits for a second with over 75% on rings |
| Scripts that use `in_ring` | They slept for as little as 10 ms, and then wanted bytes | It waits for them |
| Three scripts whose server exits, `sleeping_poll_fails_when_limit_drops` and `uprobe_on_libc_kills_program` | By reading: a sleep stood for an exit, a thread's start or a probe's attaching | They wait for that, or keep the server busy |

Two versions of the first failed. With a write after each `POLLOUT`, it showed in 6 of 30, since the write took a few kilobytes.
With polls all through the hand-back it showed in 22 of 40, probably because a poll that met the dissolved socket waited for the end.

Of the other open bugs that the suite runs here, only `write_after_killed_peers_fin_reads_reset` needed a second try. It shows in over a quarter of its tries, and has 80.

## Afterwards

All of 5,904 runs passed under the same load, 40 or more for each script of a slow reader. So did 500 more of `early_room_blocks_polled_write`.
The median test had 13 runs, **so one that fails one run in fifty may well remain.**
