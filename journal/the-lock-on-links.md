# The kernel's lock on links

The short soak had errors after 2.02 s, once in 70 to 140 runs on a busy machine, each after a death in a migration. Those errors are due at 1.4 s.

We timed each part of every slow sweep, in eight short soaks on four cores of a machine with a load of 80 to 110.

| Part | Times over 60 ms | Longest |
|---|---|---|
| The look at the VM's carrier | 439 | 1,506 ms |
| Listing the sockets | 22 | 292 ms |
| Sending and resetting | 17 | 222 ms |
| Planning, and reading translations | 2 | 68 ms |

`getifaddrs` takes the one lock that every change of a link in any namespace holds, and migrations change links. A sweep looked each 0.1 s, so the waits added up.
[What a dead VM leaves](what-a-dead-vm-leaves.md) had just put such looks on the way of plain crashes too, and one of those runs had errors after 2.9 s.

**Fix.** The look is there to show that the questions could leave. `/proc/net/dev` counts the packets that did, and takes no lock. So the carrier is looked at only if none has left since the last questions.
A default tenant's check of its host's subnets now lists only addresses, which takes no lock from Linux 6.9 on. A VM with one link is not searched for a bridge.

A dead VM's host also waited for it, and so could say too late that nothing more would come.
The host now takes a VM with no running link to have no carrier, which needs no lock. That flag lags, but a link sends nothing until it is set.
We wrongly took that wait for the cause of [another failure](bugs/queue_delays_vm_crash_twice.md).

| Option | Why not |
|---|---|
| `SIOCGIFFLAGS` or the link's notifications, for the partner too | Both follow the carrier by way of a worker that needs the same lock |
| The counts of carrier changes in sysfs | It needs a mount for each namespace |
| Look on another thread, and use the last answer | A pause that begins meanwhile would count as silence |

A VM that is otherwise idle and lacks its peer's link address sends one packet a second, so it still looks. So does one that uses [several links](bugs/bridged_vm_in_pause_reads_reset.md). The test is `Sweeps.AVmCountsAsUnpluggedOnlyOnceItsQuestionsHaveNotLeft`.
Only [one script](bugs/held_lock_on_links_kills_worker.md) holds that lock. It runs in the emulator, since it would stall every other test.
