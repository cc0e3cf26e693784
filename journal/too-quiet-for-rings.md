# Connections that are too quiet for rings

**This design has been replaced** by [tickets and claims](birth.md).

This adds to [learning when rings pay](when-rings-pay.md). [A wait costs what is ready](a-wait-costs-what-is-ready.md) describes the machine and its noise.

## The problem

With 110 VMs of 24 workers, nearly each of 120,000 connections needs a channel of its own, and carries a request every five seconds. Each was offered at its second request.
The budget ran out at a quarter of them, and every worker paid for both paths: 0.70 of TCP's peak, and a p99 of 176 ms against 0.9.
The levels could not help. They learn from connections that end, and these never do.

## Options

| Option | Verdict |
|---|---|
| A larger budget | An earlier probe with 2 GiB gained nothing. A channel also takes three page tables and two sockets, so all would need gigabytes |
| A higher count before the offer | Every lasting connection reaches it in the end |
| One least pace for all | Not built. Larkspur's connections are as slow, but 130 of them share a channel |
| The agent adds up the paces for each pair of processes | Not built. It must examine every offer first, at hundreds of microseconds each |
| **The offer gives its pace and its siblings, and the agent estimates the channel's** | Chosen |

The siblings are the process's connections to the same address, or from the same listener. The agent divides them by the processes of the other VM. A new channel needs a call every 125 ms.
The first 256 channels of a host need none, so a small host behaves as before. A refusal makes the service hold back its other quiet connections, and a slot relaxes that again.

**What failed.** At first the agent refused only once it had both offers. One end learnt first and stopped offering, so the other was never refused, and 85,000 offers stood. Now a lone offer is refused too, and 2,600 stand.

| 110 VMs of 24 workers, over TCP | Peak | p99 at 26,000 requests a second | Cores there |
|---|---|---|---|
| Before | 0.70 | About 200 | 1.25 |
| Pairs are refused | 0.79 | 10 | 1.49 |
| Lone offers too | 0.99 | 2.2 | 1.11 |
| The same, in two later runs | 0.77, 0.77 | | |
| And a refused service's quiet sockets take the slow path every 61st call, not every 16th | 0.92, 1.05 | | |

The peak is so noisy that the last change's gain is not proved. That host is near TCP, and not yet as good. In the second row's profile at peak, user time over kernel time was 0.25 against TCP's 0.17, which is 7% of all.
That is the direct path's own pages, cold in each of 2,640 processes, and the fifth of the workers that have one of the first 256 channels.

## Pools that expire

In `nearwire bench dense` a connection lasts 30 s and carries 60 messages on average, very unevenly. It is offered if its pace will pay for a slot in the time that it has left.

| Rule | Bytes on rings | Messages on TCP |
|---|---|---|
| The levels alone, within 256 MiB | 53 to 56% | |
| A life is the mean age at closing, and a slot costs 40 calls | 54 to 60% | |
| A life is at least the open connections over the rate of closings | 60 to 68% | 32 to 43% |
| **And a slot costs 20, and lasting connections raise no level** | 74 to 75% | 22% |
| Offer all at once | 93% | 2% |

**Wrong guesses.** That ages at closing give the mean life: after a start only the short-lived have closed. And that a quiet connection's message costs TCP what any other does.
A third of the messages took 59% of the time that all had taken, because quiet sockets are cold. Offering all at once used about as many cores as the third row, 4.53 against 4.64, with twice its p99.
So the best threshold is broad, and falls as pairing gets cheaper.
