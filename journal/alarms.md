# Alarms that hosts pass on

**A slow host no longer stops crash detection elsewhere.** Only its observers probe a late host, alarms travel from host to host in rations, and [the state of overload](overload-of-the-fleet.md) is deleted.
`membership.hpp` and `alarms.hpp` in `src/agent/fleet` have the rules.

## The problem

A tester, a model, ran 300 real agents, of which 30 had links of 500 kbit/s. After the first crash, further crashes gave next to no errors. [1,000 agents on many machines](a-thousand-agents.md) had shown the same.
An alarm went to every host, and made each probe the suspect until it answered promptly. So a late host stayed late. Every agent then counted itself overloaded, and withheld all verdicts.

The simulation had missed it, because what a host received was free. A host can now have a rate of its own, with a queue of 5 s. The old code, with 270 simulated hosts and a tenth of them slow:

| Event | Packets a second at the busiest host | Errors |
|---|---|---|
| A host crashes | 10,620, and 4,039 nine seconds later | In time. The next crashes left 70 partners with none |
| A cut of 0.6 s | 9,498, with no decline | A crash 6 s later gave none in 2 s |
| A long cut into halves | 8,390 | 724 of 1,122 ends were still open after 11 s |

## The design

- **An alarm is a new kind of datagram,** with 18 bytes for each silent or late host. Each host passes its fresh alarms on to three to eight others in a round. Only a host that knows better answers.
- **A bystander takes the observers' word.** It probes only in its turn, which 32 hosts have in a round. That finds a host that alone still reaches the suspect.
- **A host with connections at stake probes for itself,** for 0.6 s at least, unless the observers have already found a whole silence.
- **A late host is left to its observers.** Repeats to it back off, and it is no witness and no bridge. Their alarm tells a partner of a migrating VM that it has to wait.
- **Each round has rations:** 64 probes beside the observed hosts, of which 16 with nothing at stake, six inquiries and eight objections. A comparison of rosters gets two datagrams, except while hosts are joining.
- **Only a host's own link holds up its verdicts.** It counts as slow if most answers are late, or if a quarter of the datagrams have waited while half of the observed hosts miss probes.
  It then raises no alarm and passes none on. It judges when the observers agree, or after 10 s, or after a minute while most of its probes are dropped.

A fleet of up to nine hosts works as before. The agents of 0.5.0 ignore the new datagram, and count it as rejected. They still get inquiries, on which they raise their own alarms.

## Options

| Option | Outcome |
|---|---|
| Sixteen fixed neighbours | Not built. A small group behind a partial cut may have none, so the addressees rotate. One in each round is an observer of the sender |
| Inquiries as alarms, with no ages | Not built. A stale one cannot be told from a new one, so by reasoning the alarms would go round for ever |
| Bounded alarms, while doubts spread as before | The slow hosts still got 1,400 packets a second. Each witness that lost a probe recruited the next. A doubt from hearsay now ends with its hearsay |
| No rule for a judge's own dropped probes | Racks with links of 150 packets a second for each host reset 52 and 60 living ends |
| Any late answer as the sign of that | In a cut into halves nearly all hosts had one from a slow host, and 325 ends waited. The sign is now in the datagrams that come |
| Joining the silences that different hosts report | A rack that stalled for 0.6 s in every 0.9 lost connections |

## Wrong guesses

- We took "heard, but not prompt" for a queue. A partial cut looks the same, and the backing off then held up news across it. An alarm now says when the last answer came.
- A datagram that a slow host had forwarded counted as a sign of life when it came. So that host held up a verdict on the sender. It now counts from when it was sent.
- We left out every witness about which there was an alarm. In a partial cut that was all of them, and 4 of 40 replays of seed 1354 had false resets. None has now.
- The racks' tests passed with their one seed, and three more seeds had false resets. A judge had joined an old silence to a newer alarm, and had passed such a sum on as its own. The tests now take any seed.

## Results

Each row is one run, with a tenth of the hosts on links of 500 kbit/s. `FLEET_HOSTS=1000 fleet_slow_hosts_test` plays the first two, which ran before the last rules for a slow judge.

| Fleet | Event | Packets a second at the busiest host | Errors |
|---|---|---|---|
| 1,000 simulated | Two hosts crash in turn | 226 | All in 2 s |
| | 31 hosts crash | 1,069, and 141 after 6 s | **One came after 2 s,** which was not traced |
| 300 real, on 12 busy cores | Three hosts crash in turn | 280 on average, both ways | All 48 by 1.57 s, with no false verdict |
| The same, with the cores 96% full | Nine hosts crash | 309 | **24 of 135 were late,** the last at 2.23 s |
| | A cut of 0.6 s | 843, then 319 | No reset, and one false verdict |
| | All agents restart | 952, then 327 | **One living connection was reset.** 92 agents did not reach all in 25 s |
| | A host crashes, and the halves are cut apart at once | 401 | **All 15 were late,** by up to 10 s |

The reset came from a new agent, which had never heard a slow host whose link the greetings had filled. A new agent of a large fleet now waits 10 s for such a host, unless a witness knows of a whole silence.

Two more runs followed that change, on full cores. Each had a rack's crash, a cut of 0.6 s, a restart of all, a host's crash and a long cut. Neither had a false reset.

| Real agents | Outcome |
|---|---|
| 100 with no slow link, every second one with the earlier design | All 72 errors by 1.53 s, and no false verdict |
| 270, a tenth of them slow | The rack's 125 errors by 1.61 s. **22 s after the restart, 88 agents did not yet reach all.** One of the next nine errors took 7.4 s. One false verdict |

1,000 real agents were not tried.

Of 150 random schedules of 24 hosts with `--lives`, none broke a promise, against one before. Nor did any of 60 with 64 hosts. Those too ran before the last rules.

## What is left

- **Some traffic still follows the fleet's size.** Each agent greets every other when it starts, and departures go to every host. A host that alone joins two sides is asked by all.
  In a fleet that takes all records, a dead host's observers send them to everybody.
- A restart of all agents, or the end of a long cut, fills a link of 500 kbit/s for 10 to 20 s, against a goal of 10. Its own errors are late meanwhile.
  One simulated restart in three had a false verdict, with no reset. In another, a crash 10 s after the restart gave six late errors on fast hosts, which was not traced.
- Among hundreds of hosts, one that alone reaches a suspect may not have its turn before the verdict. By reasoning it has at 300 hosts, and one time in three at 1,000.
- On links that are too slow even for an idle fleet, some agents judge a living host after 10 s, as before.
- The code grew by about 370 lines. The rules for single connections, which are most of it, are untouched.
- The changes that [were made to let 1,000 agents form](keepers.md#forming) are still there. Whether they are needless was not measured.

`heeds_pauses` and its script are deleted, so a host that still runs 0.4.0 counts as having confirmed a pause that it ignores.
