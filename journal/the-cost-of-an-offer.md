# Keeping the agent under 2% of a core

**Partly replaced.** Most connections now use [tickets and claims](birth.md), and make no offer.

## The problem

The agent took a third of a core beside forking servers, a fifth or more on a host with no local peers, and never settled with 500 processes and
50,000 connections. Figures are from 8-core KVM guests, one run each unless they say otherwise. Other changes landed between the runs, so
they show each cause going away, and are not exact gains.

| Where the time went | Change | The agent's share of a core |
|---|---|---|
| Summing two VMs' channels at each request, and searching a process's channels for each pair | Running sums and an index by ends. Only grown pools are looked at every second | 12,000 connections between 500 processes all get slots, and it then takes 0.014 |
| Reading each process's `maps` for an io_uring | Deleted: the guest now sees every use | Not measured by itself |
| One wake-up and about 60 µs for each of 24,000 offers whose peers were on another host | The agent says once that an address is far | From 0.11 to 0.33, down to 0.02 to 0.04 |
| Hearing offers again that the budget had no room for | It keeps them, and tries 256 every quarter of a second | At 50,000 connections, from 1.06 down to 0.04 |
| The traffic meter asking `/proc` about every socket | [Cookies in the records](blocking-calls.md#a-wait-that-was-not-a-lock) | 35% of its samples at Larkspur's peak, down to none |

## Far addresses

| Option | What became of it |
|---|---|
| Read offers in batches | Not built. A process makes about 50 a second, so a wait short enough for a request to grow gathers two or three |
| Publish the host's addresses to the guests | Not built. A service's address is on no host, and may still lead to this one |
| **Answer the first offer, and mark arrivals** | Chosen. Only an address that no firewall translates is called far |

An arrival is a bit in the mailbox, not a message, because messages would pile up for idle processes. There are 1,024 bits, so that one arrival
does not make a guest ask again about all its other peers. A held offer leaves the socket in the state of an offered one, so nothing else in the
guest knows the difference.

## Tens of thousands of channels

250 clients and 250 prefork workers make 11,000 channels at 12,000 connections, and about 34,000 at 50,000. A channel began with 72 KiB of budget and a
descriptor, which allowed 3,500. Now the header and the first eight slots share a page, the pool can start as a one-page seed, and the agent keeps only
a mapping. It punches holes with `MADV_REMOVE`, and marks the file through `/proc/self/map_files`.

| Connections, and time since they opened | Against TCP | Bytes on rings | The agent's share of a core |
|---|---|---|---|
| 12,000, after 15 s | 1.56 times | 100% | 0.02 |
| 50,000, while channels were still being made | 0.84 times | 56% | 0.28 |
| 50,000, after 50 s | 1.48 times | 81% | 0.04 |

The goal of twice TCP is missed. At 12,000 connections, 35% of the samples are in waking and switching, as every message wakes a process. Another 16% are in
the guest's wait, which reads a doorbell in each of 44 channels, each on a cold page of its own. At 50,000 there are 138 of those, and the default
budget holds only 27,000 of the channels. The next thing to try is to scan only the channels that rang lately, and to hear the rest through their bells.

## Later work on the same rows

**Hearing every channel by its bell** was tried for the mesh of 12,000 connections, by scanning one doorbell and not 32. It gave 0.98 and 1.08 times the
requests per CPU-second in two rounds, which is within the noise, and was dropped. Nearly every message there wakes a process either way.

**Measuring each process at every fourth plan** was meant to bring the agent under 2% of a core there, since about a third of its samples are in
planning homes. It went from 3.1-3.5% to 2.7-3.1%, and the mesh lost 5 to 12% in each of three rounds, presumably from staler loads. It was dropped.
The mesh gave 1.46 to 1.67 times TCP in those rounds, and 1.26 to 2.05 in four others on two guests.

**A set with no ring sockets stayed on the mixed path** for as long as its process had a channel. A proxy of short connections tries a slot now and then,
so that was for ever. Its waits spun, and its threads were given homes, all for traffic on TCP. Such a set now goes direct after 128 waits.

| Over TCP, medians of four and three rounds in turns | Before | After |
|---|---|---|
| HAProxy with `NEARWIRE_EAGER=1`: requests per CPU-second | 0.93 | 0.92 |
| Its requests a second | 0.79 | 0.88 |
| Its p99 | 2.46 | 1.19 |
| Connections of 1 to 20 requests: requests per CPU-second | 0.97 | 0.97 |
| Their p99 | 1.08 | 1.02 |

The proxy's CPU time did not move. The library has 5% of the samples there, and no function of it has more than 0.4%.

**With 85% of calls local and 60 migrations a minute,** two agents took 0.12 cores of 2.26, in one run that gave 1.88 times TCP. A quarter of their samples
were netlink lookups for pairing, and a seventh filled pools. Halving their time would add under 3% to that gain, so nothing was changed.
