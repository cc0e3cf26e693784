# A cold start and sockmap by default

## The problem

A tester, a model, ran other workloads from a cold start. On a dense host Nearwire gained 1.00 and sockmap 1.29, and `nearwire bench` could show neither. It warmed every connection at peak, which no real host does.
Each scenario also listed its own paths, and `dense` left sockmap out with no word, as did every Larkspur with workers or connections that expire.

## What changed

- A run warms up at its first load. The third second is measured too if the warm-up lasts so long. Doing that always would have added up to 3 s to each of the many short cases of `sweep` and `scales`.
- One rule replaces the lists: a case that runs on TCP on one host, and moves no VM, also runs on sockmap. A path that is asked for and cannot run is named.
- Each p99 has the stolen time of its own window. The cold second, the sweeps and the faults had none.

## Where sockmap cannot run

We ran 34 scenarios of one host on sockmap, briefly and at a small size. Three stalled until their time limits: `stream` through a splicing HAProxy, `sweep` at its first case that splices, and `eager`, whose HAProxy splices.
Sockmap queues redirected bytes beside the socket's receive queue, and we take it that `splice` reads only the latter. Those cases now say that they leave sockmap out.

The tests that check the share on rings pass `--cold=false`, so their workloads are as before. No figure in the manual has been measured again.
