# Learning when rings pay

**This design has been replaced** by [tickets and claims](birth.md).

This supersedes "Moving up" in [moving up and spilling](moving-up-and-spilling.md).

## The problem

A connection was offered after 6 calls, or at its second request. Pairing costs as much as some tens of messages save, and a new channel as
much as some hundreds. So connections of 1 to 20 requests paid, and ended. Making pairing faster made it worse, since more of them got as
far as a slot: a prefork server went from 0.77 of TCP's requests per CPU-second in 0.2.0 to 0.41.

## Options

| Option | Verdict |
|---|---|
| A fixed threshold as high as the cost | Never loses more than half, but loses that at one length. Every long connection starts late |
| Offer by age | A short connection that waits for a slow server looks old |
| The agent learns, and refuses | The offer itself is much of the cost |
| **Each service learns its own threshold** | Chosen. The others were weighed by argument |

A service is a listener, or an address that the process connects to. Its threshold starts at 6 points, doubles when an offered connection
ends without having paid, and halves when one pays. A point is a call, or 16 KiB. The greatest threshold is 1,536 points, where a wasted
offer is about a hundredth of the connection's cost. A listener's thresholds are in a page that its forked children share, since a child
that serves one connection can learn nothing. `tests/guest/payoff_test.cpp` checks that no length, and no memoryless mix of lengths, loses
more than a hundredth under these costs.

At first a threshold came down only when a connection paid. After one bad spell, such as a run of migrations, a service of middling connections
then offered nothing for the rest of its life. The soak of sockets that change hands had 1% of its bytes on rings, against 26% in 0.2.0. So a
threshold also halves about once a second, which costs a service of short connections a few wasted offers in that time. The soak still has
only 4%, and 17% with `NEARWIRE_EAGER=1`: most of its connections end or change hands before a new channel has paid.

Sinking with time alone was wrong. A service with one short connection a second wasted an offer on every one, and a test that allowed 5
pairings for 200 short connections got 6 on a slow machine: two to learn, and one for each second that the run took.

| Option | Verdict |
|---|---|
| Allow the test one pairing for each second | It leaves the waste unbounded for a quiet service |
| Sink after so many connections | A service of a few middling connections would need hundreds of them to recover |
| Sink with traffic alone | A busy service would waste a hundred offers a second, where it had wasted one |
| **Sink after 4,000 points of unoffered traffic, and at most once a second** | Chosen. The waste is at most a hundredth of the traffic at any pace |

The test's bound is now 3, and follows from its 5,600 points. It passed 48 of 48 runs, six at once beside 16 busy loops on 8 cores.

Until its offer a socket takes the direct path, from its first call. That path sees no sizes, so every sixteenth call is a slow one, and so
is any write of 256 KiB or more. At first only a slow call that moved bytes counted the direct ones before it. Go reads, writes, and reads
again to find nothing, and with every third call slow it could stay in step with that for ever.

## Numbers

Requests per CPU-second over TCP's, as medians of three rounds of 1.5 s on 8 cores of a shared KVM guest: `nearwire bench short`, `connect`
and `eager`.

| Connections of 1 to 20 requests to a server that | Before | After |
|---|---|---|
| preforks | 0.41 | 1.01 |
| passes descriptors | 0.83 | 1.02 |
| forks for each | 0.66 | 0.81 |
| execs for each | 0.75 | 0.70 |

With thresholds that sink, and other work on `fork` and `exec`, the four gave 0.98, 0.99, 0.79 and 0.81. In the last two hardly anything is offered, and the agent is idle. What remains is the cost of starting a process under Nearwire.

## NEARWIRE_EAGER

It made a connection's first call wait for rings, even one that must not block. Two proxies then waited for each other. Now only a blocking
call waits. A process that has lost 64 offers within a second also leaves its non-blocking sockets to the usual rule for 10 s.

| HAProxy with short connections and `splice` | Over TCP |
|---|---|
| Every connection is paired | 0.74, and the agent takes half a core |
| Eagerness gives way | 0.88 |
| The kernel checks a splice's pipe while the socket is on TCP, which saves three system calls | 0.88 to 0.91 |
| Eagerness gives way for 10 s, and not only for the rest of the second | 0.88, with rounds of 0.84 to 0.96 |

Go's own tests then finished before they were paired, as all their sockets are non-blocking. They use `NEARWIRE_EAGER=wait`, which waits
in every call.

## A child that paid and counted as a loss

PostgreSQL's test once had 15% of its bytes on TCP. A backend exits without closing its socket, so it stays on trial until a slow call notices that its rings have paid.
On a quiet machine it may make no such call. The next backend then counted a loss, and the service's level could climb to the highest and stay there.

It did not show in 168 short runs. In longer runs after a stop of the agent, the TCP bytes of each run of pgbench climbed from 10 to 195 KB with no further cause, on 0.5.0 too. That rate
would give the failed run's total. Now an exit closes an account that has paid. In three runs of 20 s each, the old build climbed again to between 22 and 166 KB, and the new one stayed under 15 KB.
No test forces the case.
