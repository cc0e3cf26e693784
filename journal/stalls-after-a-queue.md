# Stalls after a queue

Soaks of release 0.3.0 had connections that stood still for 6 to 27 s after loss or a queue, with their bytes in the kernel (N107). BBR was blamed, but
never tried against another congestion control. A model did so, on Linux 7.3. **Plain TCP with BBR has such stalls, with no Nearwire present.**

## The soak, four ways

Four runs had one seed, and only migrations, loss and queues: 120, 15 and 6 a minute, for 360 s on 3 hosts of 6 VMs, with no keepalives.

| Programs | Congestion control | Waits over 2 s | Over 5 s | Longest | Longest after the last fault's end |
|---|---|---|---|---|---|
| Plain | BBR | 67 | 9 | 7.5 s | 3.5 s |
| Plain | Reno | 61 | 6 | 9.1 s | 3.1 s |
| Under Nearwire | BBR | 59 | 9 | 9.3 s | 4.4 s |
| Under Nearwire | Reno | 76 | 7 | 8.2 s | 2.4 s |

So waits of up to 9 s are TCP's own doubling timeout, whichever is used, and Nearwire adds none. But no run had one of the long stalls, so this settled nothing about those.

## Two namespaces and a queue

Sixty threads each wrote 300 KB five times a second across a bridge, and the reader timed each connection's gaps. Once in 28 s the bridge had a
queue of 2 s at 3 Mbit/s, for 4 s. One run of each kind had 100 threads. Nothing of Nearwire's ran.

| Congestion control | Queues | Gaps over 10 s | Longest |
|---|---|---|---|
| BBR | 45 | 4 | 34.1 s |
| Reno | 35 | 0 | 8.8 s |
| CUBIC | 35 | 0 | 9.1 s |

The sockets that were sampled after 10 s were in loss recovery, with 400 to 500 segments in flight, a timeout of 5 s and no backoff.

## Wrong guesses, and what is not shown

We expected a tiny pacing rate, and unsent bytes with none in flight, as some of the soaks' samples had. Neither appeared: the rate was over 10 MB/s.
So the experiment shows that BBR alone gives stalls of that length, and not that every stall of those soaks had this cause.
Four events are also few.

We then struck the row from the known faults, too early. [Three full soaks](a-stricter-soak.md#full-size-runs) with BBR had three stalls of 5 to 6 s with unsent bytes and none
in flight. Each was on a connection with one end outside Nearwire, which can have no ring. [Four such soaks with Reno](a-stricter-soak.md#with-reno-on-the-last-code) had longer waits of other kinds, and no sample in them had that mark.
That fits BBR as the cause. With three events against none, it is no proof.
