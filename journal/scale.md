# Getting the lab to 2,560 VMs, and across machines

The figures that stand are in [docs/scale.md](../docs/scale.md). This is what got in their way.

## Neighbours

Linux keeps one ARP table for the whole machine, of 1,024 learnt entries by default, and the lab may not change the
machine's settings. Forty busy VMs can need more. Permanent entries are exempt, but grow with the square of the lab.

| Option | Outcome |
|---|---|
| A permanent entry for every pair | Kept up to 500 VMs a machine. 80 VMs come up in 0.9 s, and 320 in 3.6 s. At 2,560 it would be 13 million entries. |
| Plain ARP, after checking the limit | Failed at 2,560 VMs: each request is copied to every VM. Soft interrupts took 42% of 8 cores, the load average passed 270, and after more than 4 minutes only 2,097 VMs had their programs started. |
| One nftables rule that readdresses each request to its target, whose MAC address ends in its IP address | Kept above 500 VMs. The same run started, with soft interrupts at 6%. |
| One gateway entry a VM, and the same rewriting of every frame | Not built: it would put work on the path of plain TCP, which is the benchmarks' baseline. |

I had foreseen the flood, and guessed that a dozen peers a VM would make it bearable.

## Bringing it up

The first 64 hosts of 40 VMs took 41 s on a busy 32-core machine. An hour later the same command had not finished after
150 s, and 16 hosts took 56 s. A profile put 79% in `proc_sys_compare`: every namespace that looks under
`/proc/sys/net` leaves entries of the same names in one hash chain, and they outlast it. Thousands of test labs had
filled the chain. Setting each namespace's sysctls through a procfs mounted for that one call brought 16 hosts to 8 s.
With that change, 64 hosts took 23 s on an idle 8-core machine, and 30 s the next time.

An earlier profile showed the agent listing every process of the machine at each `add` and `arrive`, which put 5 to
10 ms into each pause at this size. It now does so only for a namespace that may already hold guests.

## A run spoilt by its set-up

On 15 machines the checker found 3 late errors (3.5 to 6.6 s), 35 needless resets and 9 failed migrations. The late
errors and the failed migrations were all on one host, whose agent, on being restarted, dropped 17 healthy VMs as dead.

For 3 s the new labs had been up beside older ones, with the same key and the same agent addresses. An agent that hears
of running VMs at its own address under another boot takes them for its own from before a reboot, and declares them
dead. A live host does not contest a death, and acts on it at its next restart. That fits: only VMs that had not
migrated, and so had not been announced again, were dropped. It is a reading of the code and the logs, not a
reproduction. With every lab taken down first, 29 machines and 28 agent kills showed none of it.

So two live agents with one address and one key can do lasting harm. An agent could defend a VM whose process it can see
to be alive; it does not yet.

The needless resets had another cause, and came back: agents judged each other silent over tunnels that were losing
packets. The second run added a heartbeat between all machines to tell the links' faults from the agents', and it
accounts for only 12 of 32 directly. The detector's 1.2 s follows from the promise of an error within 2 s, and a network
that drops a link for that long pays for it in resets.

## What the speed runs could not show

With a round trip of 3 ms and 2% of calls crossing, a closed loop of 256 requests waits on the network and leaves cores
idle, on either path. Two rounds on four machines gave 1.45 and 1.71, so a change of 10% with the fleet's size is within
the noise. More rounds, and real links, would be needed to settle it.
