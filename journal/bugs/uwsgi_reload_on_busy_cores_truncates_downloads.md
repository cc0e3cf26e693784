# On busy cores a reload of uWSGI cuts off more downloads than on TCP

This bug is open. A model found it, by checking why the script of [an earlier bug](uwsgi_reload_truncates_downloads.md) had been made to run alone.

**How it shows.** Three to six copies of that script shared two cores with six or eight busy loops. In 53 runs, plain TCP had 13 responses cut off and 9,589 whole.
Nearwire had 85 cut off and 8,402 whole. In 12 of those runs half of the copies began with Nearwire, so that both met the same load, and the counts were 4 and 19.
The client sees each cut, since the body is shorter than its `Content-Length`.

**Cause.** It is only partly traced, in the last paragraphs. uWSGI gives up a response if a signal interrupts its wait for room, so it probably waits more often or for longer under Nearwire.

**Fix.** None was found. An attempt is below.

**Test.** `tests/bugs/sockets/uwsgi_reload_on_busy_cores_truncates_downloads.sh` is marked as open.

**A later look.** The earlier bug's script once failed beside this one's busy loops. It had one cut in 524 responses, and uWSGI logged one interrupted `poll`, so uWSGI gave that response up.
A small server then sent 3 MB twelve times on each of 25 connections, on two cores with three busy loops. On TCP it waited in 25 first responses, 18 second ones and 2 later ones, for 86 ms in all.
Under Nearwire the figures were 24, 15 and 1, and 157 ms. A run of an earlier build had 124 ms on TCP and 77 ms under Nearwire. So both wait while a new connection's buffer grows, and a reload can cut either.

**A trace.** We logged each of uWSGI's waits for room. Nearly every cut was an interrupted wait, and all 42 that we examined came before 1.4 MB had gone by TCP, which suggests a connection's first response. So a cut needs a second signal soon after a reload.
With signals 3 s apart, five runs on each side had no cut. Both sides waited equally often, 3,269 times on TCP and 3,166 under Nearwire, but for 56 s and 78 s. We did not find why the waits are longer. `NEARWIRE_SPIN=0` did not shorten them.

| Seconds between signals | Cuts in 20 runs on TCP | Under Nearwire |
|---|---|---|
| 0.8 | 5 | 5 |
| 0.7 | 12 | 51 |
| From 0.4 to 1.2, at random | 13 | 14 |
| The same again | 5 | 24 |
| 0.7, with the attempt below | 8 | 18 |

**An attempt.** We built a library that gives a socket with a slot the greatest send buffer at its first spill. The difference remained, and the change is within the noise of those runs. It would also weaken every connection's back-pressure, so it is not in the product.

**A second trace.** A preloaded library logged each wait with the socket's `TCP_INFO`. Four labs at a time shared two cores with three busy loops, on a machine that was itself overloaded.

| Seconds between signals | Runs of each | Cuts on TCP | Under Nearwire | Only uWSGI under it | Only the client |
|---|---|---|---|---|---|
| From 0.4 to 1.0, at random | 4 | 6 | 1 | 9 | 5 |
| The same | 18 | 11 | 16 | | |
| The same | 18 | 12 | 36 | | |
| The same | 9 | 11 | 10 | 14 | 12 |
| 0.7 | 18 | 0 | 11 | 10 | |

In the last three rows every cut was an interrupted wait. So neither a close nor a kill on unread ring bytes is the cause. Of the 36, 33 came in a connection's first response. In 21 of those hardly a byte had gone by ring,
and most windows were nearly shut: the client had not been given the time to read.

Most cuts come 0.4 to 1 s after uWSGI's `exec`, when the next signal meets a new worker's first response. In three trials that response began 54 to 117 ms later under Nearwire, by the medians, which brings it nearer to that signal. With only uWSGI under it, the figures ran from 34 ms sooner to 122 ms later.
Plain TCP with a sleep of 80 ms at each start had 4 cuts in the last row's runs. We guessed that the library's start was the delay, but without the busy loops a reload took 40 ms on both sides, and about 5 ms more CPU time under Nearwire.
That may be enough on overloaded cores, but we did not show it, and two labs with the same settings differed by as much as 2 cuts to 10. We changed nothing.
