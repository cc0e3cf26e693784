# Trying the upgrade, the waits and the dense host

A model that had not written these changes tried them as an operator would. Three faults came of it: [idle rings after a stop](bugs/idle_rings_outlive_a_stop.md),
[a round for each passed socket](bugs/each_passed_socket_waits_for_a_round.md) and [a wrong reason in `ss`](bugs/closed_pool_is_said_to_lack_nearwire.md). The rest ran once each.

| Trial | Result |
|---|---|
| From 0.4.0 and back, by reload, SIGTERM and SIGKILL. Programs with 30,000 unread bytes then forked, executed or passed the socket, some after a departure | No reset or wrong byte. After going back, the departure is refused |
| An epoll set with 44 channels, quiet and busy by turns: edges, four threads, forks, nested, polled | No lost wake |
| Connections that were `too_quiet` turn busy | On rings within 0.4 s. One with five large writes a second took up to 3 s |
| The budget through an upgrade, a reload, a restart and going back, with 50 VMs | As set. A reload and a restart kept every channel |

**110 VMs of 24 workers, with 120,000 connections.** Four pairs of runs shared 12 cores with other work, so they settle nothing. In thousands of requests a second, Nearwire and TCP served
175 and 244, 221 and 184, 212 and 272, and 246 and 200. The build before these changes served 129 against 219. In the last pair only 258 connections had rings.
Yet the library had 11% of the samples, and `nearwire_direct_wait` and `nearwire_direct_wait_end` had 5% between them. That is where to look next.
