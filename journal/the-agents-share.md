# The agent's share of a dense host

## The problem

On `nearwire bench dense --load 40` the agent took 0.3 to 0.4 of the host's three cores, against a goal of 0.1. A deploy replaces one of the 110 VMs every 3.6 s, and each gave the agent work for all the others.

## What it was doing, and what each change saves

The parts are from profiles of 7 to 10 s, one before and one after each change, on cores that other work shared. So none is firm.

| Cause | Change | That part, in cores |
|---|---|---|
| A [census](overhearing-handshakes.md) lists a VM whose count of window probes has moved, since that may be a restored socket. The agent's own probes move it too, so every deploy listed all 100,000 sockets, and the overhearing was wasted | The agent counts its own probes for each namespace, and subtracts them | The kernel's listings: 0.073 to 0.020 |
| Each namespace's ipsets were listed five times a second, although it had none | A set does nothing without a rule, and a rule cannot name a missing set. So a namespace with none is asked again only after a change of its rules | 0.010 to 0.001 |
| Every VM's change of network went into every mailbox, so after a deploy each dialler on the host that joined late asked for a probe | It goes to that VM's processes and those that have been granted a channel with it. A grant brings the peer's last change along | Probes: 0.098 to 0.056. Requests: 0.015 to 0.007 |

The agent keeps two counts of its probes, one from before each call and one from after. A single count would let a probe that is under way hide a restored socket's.

## Together

These are three rounds of each build in turn, on 8 cores of a quiet machine, from 10 to 18 s after a cold start, at 2,600 requests a second. TCP ran beside the old build, and the socket map beside the new one.

| | Before | After | TCP | Socket map |
|---|---|---|---|---|
| The agent's cores | 0.26, 0.27, 0.29 | 0.20, 0.21, 0.21 | | |
| The same, in the third second | 0.40, 0.49, 0.43 | 0.49, 0.47, 0.48 | | |
| Requests per CPU-second | 1,009, 891, 851 | 924, 865, 944 | 722, 732, 687 | 920, 883, 745 |
| p99, in ms | 8.7, 8.5, 5.9 | 4.1, 4.1, 4.8 | 1.6, 1.6, 1.7 | 1.0, 1.1, 1.5 |
| Homes | 3, 4, 3 | 4, 4, 4 | | |

**The agent takes a quarter less, and both goals are still missed.** The saving is 2% of the host, which these runs cannot tell from their scatter. The gain over TCP is about 1.3, and p99 is over twice TCP's.
The fall in p99 may be partly the fourth home's.

## What is left

This is the middle one of three profiles of those runs, in percent of busy samples. The cgroup programs are 3% among these, the overhearing 0.5%, and page faults 0.4%.

| Part | Percent | Part | Percent |
|---|---|---|---|
| Waiting in `epoll` | 25 | Entering and leaving idle | 8 |
| Ringing bells | 15 | The agent | 6 |
| The programs | 13 | Other system calls | 5 |
| Connecting and closing, which TCP has too | 12 | Copying | 3 |
| The library's own code | 9 | `getsockopt` | 3 |

So nearly half is sleeping and waking, at 26 switches a request. **An agent that cost nothing would bring the gain only to about 1.4.** The library's largest function, `take_marks`, is 2%, and nearly all of that is cache misses.

Of the agent's 0.17 cores in one profile, probes are 0.056, its threads' sleeps and wake-ups 0.039, listings 0.017, the censuses' counts and handshakes 0.014, homes 0.013, and everything else 0.033.
In the first three seconds of load it took 0.9 to 1.4 cores under a profiler, of which probes were up to 0.3 and filling pools up to 0.1. Each connection that was dialled before its process had a session asks for a probe then.

## Wrong guesses, and what was not built

- We took the probes for those that follow a change of the host's network. In the lab that never changes, since its bridges are in a namespace of their own. Most probes are the periodic ones: 50,000 in 30 s, at about 22 µs each.
- **So the benchmark flatters us.** On a real host a deploy adds and removes links, and often routes and rules. That still has every route probed, and every late dialler. To charge a link's event to the VM at its other end was not built, since the link comes before the VM is registered and goes after it.
- To probe each connection at its own age, and not with its channel, would save at most 42% of the periodic probes where connections last 30 s. It was not built.
- A process whose channels a new agent has adopted is still told of every VM's change, because its session has seen no grant.
