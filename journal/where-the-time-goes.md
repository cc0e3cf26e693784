# Where the time goes

## The question for many machines

One machine can hold the brief's 64 hosts only at [a thousandth of their load](scale.md#the-whole-fleet-on-one-machine), and its links cost nothing and lose nothing.
With 64 loaded hosts of 8 cores, how far is the job from the least time that the machines could need, what do they spend the rest on, and why are the last ones last?
And at peak load, with heavy messages, under many migrations and with a machine lost, is every answer still right and every error on time?

The job's size is the brief's, so 64 machines are the fewest that can say. Two machines try the scripts first.

## The job and the machines

Each of 64 machines was one host of 40 VMs, with 12,000 Larkspur connections, the typical mix and 85% of calls local. Every byte was checked. The fleet migrated ten VMs a minute.
A VM cannot leave its machine, so each machine also had an empty host to migrate to, and the fleet had 128 agents. Both agents' time is counted. Sockmap and *bare* queues (`tools/bench/floor`) cannot migrate, and ran without.

    sudo tools/lab/fleet_job.py --machines ADDRESS,... --machine N --key-file fleet.key --mtu 59000 --start UNIX_TIME \
        --paths nearwire tcp sockmap bare tcp nearwire --requests 20000 --rate 1000 --concurrency 256 \
        --phases up=8 connect=5 rings=5 steady=7 work=15 rest=2 migration=4 crash=4 down=2 > N.json
    tools/lab/fleet_table.py --tunnel THREAD_NAME *.json

The machines were KVM guests with 8 AMD EPYC cores and Linux 7.3. **Two things about them set most of the figures:**

- A link was a tunnel with one thread in user space. Between two machines it carried 124 MB/s each way of this traffic, with that thread 90% busy. A round trip took 2 ms.
- For the first table, their hypervisors stole 13 to 23% of all cores, and unevenly. In each run up to 13 machines lost over 3.5 of their 8, and not always the same ones. Such a machine's pings took up to 9 s.

Reaching rings was timed by asking for the status four times a second, which loads the agent, so no gain is taken from that phase. CPU time is the time that threads ran, which leaves the stolen time out. Shares are from a profile of every core of every machine, at 97 samples a second.

## The first table: commit 83b94e26

Times are in seconds, as half of the machines / 90% / the last. Two lines in a cell are two runs. "Over" means that the phase's time ran out.

| | Nearwire | TCP | Sockmap | Bare |
|---|---|---|---|---|
| Bring-up, until all agents reach all | 2.7 / 3.5 / 6.0 <br> 2.1 / 3.1 / 6.0 | 1.6 / 2.7 / 5.0 <br> 1.6 / 2.5 / 3.6 | 1.6 / 2.2 / 5.2 | 1.5 / 3.2 / 3.9 |
| Connecting | 2.4 / 2.4 / 2.4 <br> 1.2 / 1.2 / 1.2 | 1.1 / 1.2 / 1.2 <br> 0.6 / 0.6 / 0.6 | 0.7 / 0.7 / 0.8 | 0.8 / 0.8 / 0.8 |
| Until 90% of local bytes take rings, at 1,000 requests a second | 2.8 / 3.5 / 3.5 <br> 2.8 / 3.3 / 3.8 | | | |
| **20,000 requests a host. The limit is 3.4** | **9.3 / 11.0 / 14.3** <br> **10.3** / over 14.5 | 8.5 / 12.8 / over <br> 7.5 / 11.5 / over | 6.0 / 7.8 / 11.8 | 8.3 / 11.5 / over |
| Every host moves a busy VM away and back, until it is on rings | 1.3 / 2.0 / 2.8 <br> 1.3 / 1.8 / 2.3 | | | |
| One such move's pause, in ms | 18 / 32 / 104 <br> 17 / 28 / 111 | 12 / 24 / 127 <br> 11 / 19 / 48 | | |
| A host crashes, until a machine has all its errors | **3.6 / 4.0 / over 4** <br> 1.46 / 1.49 / 1.50 | No error | | |
| A request at 1,000 a second, in ms: typical, p99 | 4.1, 501 <br> 5.4, 969 | 5.4, 413 <br> 5.9, 177 | 3.6, 146 | 4.2, 163 |
| A request of the 20,000, in ms: typical, p99 | 7.5, 4,700 <br> 7.5, 6,100 | 12, 3,800 <br> 14, 1,900 | 11, 1,800 | 6.9, 2,500 |
| Gain at 1,000 a second; over the 20,000 | 1.15; 1.22 <br> 1.08; 1.09 | | 1.18; 1.32 | 1.25; 1.24 |
| **Percent of all cores until 90% had done the 20,000**, in the first run | | | | |
| Computing: the application | 1.3 | 1.8 | 2.6 | 2.9, with its queues |
| The library | 2.7 | | | |
| The agents | 1.1 | | | |
| The kernel's network | 5.8 | 15.4 | 13.6 | 3.0 |
| The scheduler, and epoll with its wake-ups | 3.8 | 4.8 | 5.9 | 9.2 |
| The rest | 1.2 | 1.3 | 1.8 | 0.9 |
| Sending: the tunnel and its device | 11.1 | 9.5 | 12.5 | 10.8 |
| Disk | 0.0 | 0.0 | 0.0 | 0.0 |
| Waiting | 72.9 | 67.1 | 63.5 | 73.2 |
| Cores of 8 that were stolen: from the first half, from the last tenth | 0.7, 2.6 | 0.8, 3.0 | 0.5, 1.7 | 0.5, 2.4 |

**The limit** is the link's. A request sends 21 KB to other machines, so a host's 20,000 send 420 MB, at 124 MB/s. The cores would need 1.6 s, at the 0.64 ms a request that two machines took with full tunnels.
Half of the machines took 2.7 to 3.0 times the limit, and the last over 4 times. So did bare queues, which have no socket semantics at all.

**What they waited for** was a few starved machines. Four requests in five need another machine, and a host calls about 57 others. So its 256 requests in flight soon all wait for the slowest of those.
The typical request took 7.5 ms and the slowest 1% over 4 s, while the median machine's tunnel was idle for two fifths of the time.

**The last were last** for two reasons. Most had lost three times as many cores as the first half, and did no more work. In the runs that did not finish, the last had lost fewer cores, and stood idle while they waited for others.

**I guessed that homes made it worse,** since Nearwire's tail was longer than TCP's in both runs, and in a trial before them. So six more runs followed, in this order. Half of the machines had finished after:

| `homes=false` | Nearwire | TCP | `homes=false` | `homes=false` | Nearwire |
|---|---|---|---|---|---|
| 9.8 s | 10.0 s | 12.0 s | 13.5 s | Over 14.5 s | Over 14.5 s |

The stolen share rose from 15% to about 20% meanwhile, and the times follow the order and not the path. These machines cannot show a difference of less than about a half.

### With the links nearly out of the way

The same machines ran 100,000 requests a host, with 99% of calls local and 512 requests in flight, once on each path.

| | Nearwire | TCP | Sockmap | Bare |
|---|---|---|---|---|
| **The time. The limit is 2.2** | **5.5 / 11.0** / over 14.5 | 10.8 / over 14.5 | 7.0 / 12.0 / over | 4.3 / 8.5 / 11.5 |
| Gain at 4,000 requests a second; over the 100,000 | 1.73; 2.28 | | 1.34; 1.62 | 1.67; 3.14 |
| A request at 4,000 a second, in ms: typical, p99 | 0.95, 417 | 1.45, 1,500 | 0.77, 308 | 0.73, 46 |
| The median machine's p99 | 14 | 39 | 15 | 12 |
| Percent of all cores: application, library, agents | 3.1, 7.8, 0.6 | 3.4 | 4.1 | 8.5 |
| The kernel's network; scheduler and epoll; the rest | 8.8, 5.9, 1.8 | 38.3, 5.6, 3.6 | 24.5, 6.6, 4.4 | 1.9, 14.0, 1.2 |
| Sending; waiting | 5.4, 66.5 | 4.0, 45.1 | 4.8, 55.7 | 5.9, 68.4 |
| Cores stolen: from the first half, from the last tenth | 0.3, 3.8 | 0.2, 3.8 | 0.2, 4.1 | 0.3, 2.7 |

This limit is the cores': bare queues took 0.175 ms of CPU time a request on the first half of the machines, where Nearwire took 0.244 and TCP 0.586. The last were the machines with stolen cores. Waiting includes the first ones' idleness after they had finished.

## At the limits

These are single runs of 83b94e26. **In all of its runs together, Nearwire answered 58 million requests and made 2,052 migrations, with no wrong answer, no failed migration and no error on a healthy connection.**

| Load | Nearwire | TCP |
|---|---|---|
| The heavy mix at 2.2 GB/s a host, 99% local: busy cores, gain | 2.9, 1.68 | 4.9 |
| A request in ms: typical, the median machine's p99, the fleet's p99 | 1.3, 62, 4,200 | 4.6, 53, 2,500 |
| The same at peak: the median host's GB/s, the best's; gain | 6.1, 9.4; 2.24 | 3.3, 4.1 |
| The most shared memory on any host | 214 MiB | |
| The heavy mix at 2 GB/s, 85% local | The links carry under half of it, and the queues grow without end | Not run |
| 10,000 migrations a minute, at 1,000 requests a second: gain; the agents' cores | **0.84**; 0.38 | |
| A request in ms: typical, p99 | 6.2, **2,500** | 4.2, 198 |
| Connections that last a second, at 4,000 requests a second, 99% local: gain | **1.03** | |
| The median machine's p99 in ms | **150** | 69 |
| The first 3.5 s after a cold start, at 1,000 requests a second: gain | **0.93 to 0.96** | |

| A host is lost | Its partners' connections | Their errors came after |
|---|---|---|
| Under light load, three times | About 3,620 | 1.5 to 1.6 s; **3.6 to 4.0 s**; 1.5 s |
| Its machine is destroyed at the heavy mix's peak, 99% local | 293 | 1.44 to 1.58 s |
| Its machine is destroyed at peak, 85% local | 3,473 | 1.4 to 1.6 s, but **13.0 s** for the 75 of one machine |
| It crashes while every link is overloaded | 3,648 | **2.8 s**, 5.9 s on one machine, and **over 8.5 s** on another |

### The hard cases

- **One starved machine makes every host's errors late.** In the run of 3.6 s, the crashed host's machine was healthy, and pings to a third machine took up to 3 s. Nearly every agent gave its verdict within the same 0.1 s.
  We take it that the dead host's last packets waited in that machine's queue, and that it then vouched for the host. That was not traced. The manual lists a queue among the causes of a late error, but here one queue was enough for the whole fleet.
- **An overloaded agent's own errors are very late.** The machine with the 13 s had lost 5 of its cores, and had logged `fleet_overloaded` 9 s before. [That rule](overload-of-the-fleet.md#the-design) waits 10 s for a verdict. It bought what it was meant to: pings of 9 s reset nothing.
- **Migrations at a thousand times the brief's rate** cost more than rings save. The median machine's slowest ping rose to 2.5 s, against 0.05 s with the same migrations on TCP. The agents' announcements may have tipped a starved tunnel over, or it may have been chance.
- **With 12,000 new connections a second,** `bpf_lru_push_free` took about 0.4 of a core on each host. A deletion from an LRU map takes a lock that all cores share. The map is probably the tickets', and no cure was tried.
- **After a cold start** the agents take a quarter of a core for some seconds, which is more than rings save at a light load.

## The second table: commit 8344ebfe

This is the code as it was frozen for 0.6.0, on 64 other machines. Only 4 to 6% of their cores were stolen, but up to three machines still lost half of theirs in each run. So the two tables cannot be compared.
The phases were longer (`up=9 work=22 crash=7`), and Nearwire and TCP ran three times each, in mixed order. The nth runs of all paths had the same seed.

| | Nearwire | TCP | Sockmap | Bare |
|---|---|---|---|---|
| Bring-up | 2.6 / 3.7 / 5.5 <br> 2.1 / 2.4 / 3.7 <br> 2.5 / 3.1 / 15.6 | 1.6 / 2.1 / 3.9 <br> 1.6 / 1.9 / 3.0 <br> 1.6 / 2.4 / 6.9 | 1.6 / 2.3 / 4.1 | 1.6 / 2.0 / 7.7 |
| Connecting | 1.0 / 1.0 / 1.1 <br> 1.0 / 1.0 / 1.0 <br> 15.5 / 16.0 / 16.2 | 0.9 / 1.0 / 1.0 <br> 0.6 / 0.7 / 0.7 <br> 0.5 / 0.6 / 0.6 | 0.8 / 0.8 / 0.9 | 1.3 / 1.4 / 1.4 |
| Until 90% of local bytes take rings | Over 4.3, twice. The median machine was then at 89% | | | |
| **20,000 requests a host. The limit is 3.4** | **8.0 / 19.5 / over 21.5** <br> **6.3 / 8.0 / 12.1** <br> **13.8 / 19.0 / over** | 6.3 / 12.3 / 20.6 <br> 5.8 / 8.5 / 11.8 <br> 7.5 / 18.0 / over | 5.5 / 8.8 / 11.8 | 6.5 / 10.8 / over |
| A busy VM moves away and back, until it is on rings | 1.5 / 2.0 / over 3.3 <br> 1.3 / 1.8 / 2.0 <br> 1.3 / 1.8 / 3.3 | | | |
| One such move's pause in ms, in the second run | 16 / 24 / 250 | 10 / 13 / 24 | | |
| A host crashes, until a machine has all its errors | 1.54 / 1.56 / **4.3** <br> 1.41 / 1.43 / 1.45 <br> **2.2 / 2.3 / over 6.5** | No error | | |
| A request at 1,000 a second, in ms: typical, p99 | 3.3, 4,500 <br> 2.8, 43 | 3.0, 2,100 <br> 3.0, 110 <br> 3.1, 4,300 | 2.6, 1,900 | 2.5, 63 |
| A request of the 20,000, in ms: typical, p99 | 7.2, 5,500 <br> 11, 2,100 <br> 5.1, 5,400 | 12, 2,200 <br> 16, 1,600 <br> 9.9, 5,800 | 12, 1,900 | 11, 2,100 |
| Gain at 1,000 a second | 1.12, 1.17 | | 1.14 | 1.23 |
| Gain over the 20,000 | 1.07, 1.20, 1.00 | | 1.29 | 1.33 |
| **Percent of all cores until 90% had done the 20,000**, in the second run if there was one | | | | |
| Computing: the application | 1.7 | 2.5 | 2.3 | 3.1 |
| The library; the agents | 3.9; 0.7 | | | |
| The kernel's network | 6.9 | 20.3 | 11.7 | 3.1 |
| The scheduler and epoll; the rest | 4.3; 1.7 | 4.8; 1.8 | 4.8; 1.6 | 7.6; 0.9 |
| Sending | 13.8 | 12.0 | 11.9 | 10.8 |
| Disk | 0.0 | 0.0 | 0.0 | 0.0 |
| Waiting | 67.1 | 58.6 | 67.6 | 74.6 |
| Cores stolen: from the first half, from the last tenth | 0.0, 0.8 | 0.0, 0.7 | 0.0, 0.9 | 0.0, 1.0 |

In the second runs no machine lost over 3.5 cores. There half of the machines took 1.8 times the limit and the last 3.5 times, as on TCP. In the other runs the last tenth had lost 1.6 cores, and the first half almost none.
In Nearwire's third run, a machine that had lost 5 cores took 15.6 s to come up. All the others waited to connect to it, which spoilt the next two phases.

**Half of the machines finished later on Nearwire than on TCP in all three pairs, and in the first table's two.** One pair of the six runs between them went the other way. Starved machines explain the size of the gaps, but not their sign, which was not traced.

With 99% of calls local, the older commit also ran, between the newer one's two runs:

| 100,000 requests a host. The limit is 2.1 s | 8344ebfe | 83b94e26 | TCP | Sockmap | Bare |
|---|---|---|---|---|---|
| The time | 4.3 / 11.8 / over 17.5 <br> 3.5 / 4.8 / 14.8 | 3.5 / 6.8 / 13.5 | 8.8 / 11.8 / over | 5.8 / 8.5 / 15.3 | 3.0 / 4.8 / 8.0 |
| Gain over those | 2.29, 2.55 | 2.53 | | 1.66 | 3.43 |
| Gain at 4,000 requests a second | 1.91, 1.89 | 1.91 | | 1.42 | 1.84 |
| The same in the first 3.5 s | 1.26, 1.27 | 1.33 | | 1.43 | 1.81 |
| A request at that rate in ms: typical, the median machine's p99 | 0.69, 4.2 <br> 0.70, 4.4 | 0.68, 4.1 | 0.79, 4.1 | 0.46, 3.4 | 0.38, 3.7 |

- **Rings come later than before.** At 85% local, 31 MB a host went by TCP as `little_traffic`, against 16 MB. We suspect [the rule that an unused connection tries TCP first](bugs/claim_carries_bytes_past_a_block.md), and did not test that. Once warm, over 99% of local bytes took rings on both commits.
- A machine was again destroyed at peak, with 85% local. Of 3,908 errors, 3,871 came by 1.62 s. **One starved machine had none of its 37 after 15 s.**
- This commit answered 28 million requests and made 416 migrations, with no wrong answer, no failed migration and no error on a healthy connection.

## What stands in the way

On these machines it is the links and the stolen cores, and Nearwire carries neither: bare queues are no faster than TCP at 85%. The tunnels alone take more CPU time than the library, the agents and the application together.
Without the links, Nearwire takes 1.4 times the CPU time of bare queues. [One machine](../docs/performance.md) measures that part far better, and [shows where single requests wait](the-dense-tail.md). Real network cards and unshared cores were not available, so the brief's 2 GB/s with 15% remote has not been shown.

**The promise of an error within 2 s held on every machine in only 4 of the 10 losses.** Each of the other six had a machine whose link queued for seconds, or that had lost half of its cores.
