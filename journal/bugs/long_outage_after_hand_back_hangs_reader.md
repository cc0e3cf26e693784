# An outage of two seconds after a hand-back hung a half-closed reader

**Found by.** A model tester showed on 0.4.0 that one unanswered probe hangs the reader, and that a listener which is just closing can swallow it with no loss in the network.
A model that checked [the first cure](lost_probe_after_hand_back_hangs_reader.md) against that report found three gaps.

| Gap | Fix |
|---|---|
| The agent gave up after 1.8 s | It asks until the socket is answered or closed: every 0.6 s for 12 s, every 1.8 s up to two minutes, and then every 30 s |
| In a VM with routing rules, the agent prompts the socket with a segment of its own. It took that for the peer's answer, and so asked only once | After a prompt, only a fresh acknowledgement counts |
| A new worker knew nothing of unanswered probes, and asked only once after a hand-back that it had finished. Crash detection made up for that only if the peer had an agent | An unanswered probe is written to `probes` in the store before the hand-back's note goes. A successor goes on with it |

**Failure rates.** The table counts failed runs, on a machine that was busy with other work. The tester measured 0.4.0.

| Case | 0.4.0 | Four probes | Now |
|---|---|---|---|
| 200 connections, of which each loses its first probe | 9 of 9 | 0 of 5 | 0 of 5 |
| 900 connections, beside a listener that keeps closing | 15 of 19 | 0 of 5 | 0 of 5 |
| This test | Not run | 2 of 2 | 0 of 40 |

For the second row we let the script's 900 passes take 300 s in place of 60. With its own limit it ran out of time in 4 runs of 5, before the fix and after it.

**Cost.** An unanswered probe takes one page of the store. A peer whose firewall drops keepalives gets one every 30 s for as long as the connection is open and silent.

**Test.** Its script [went with the hand-back](../recall-tests-of-hands.md).
