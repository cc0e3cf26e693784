# An agent whose cost follows its own host

**This is a design. None of it is built,** and the goals for 1,000 real and 5,000 simulated hosts are not met.

## The problem

Every agent holds a record of every VM and a session with every host, and each change goes to all.

| Cost for each agent | Measured | Reasoned for 5,000 hosts |
|---|---|---|
| A tenth of the VMs replaced each minute | 146 packets a second at 200 hosts | 3,700 |
| Memory | 60 MiB at 1,000 hosts, and 128 at 2,500 | 240 MiB |
| Its restart | 6,900 packets at 100 hosts | Over 200,000 |
| A cold start | 390 agents on four cores had not formed after 214 s | |

A prototype of 182 lines left each host's addresses with its eight observers, its *keepers*. Among 5,000 simulated hosts it idled at 176 packets a second, and gave all verdicts on a dead host in 1.45 s.
It had no tenants, signatures, changing roster, migrations or queues.

## What the prototype gets wrong

It sends each VM's death to every host, five times. The target replaces 917 VMs a second among 5,000 hosts of 110, and every container's end counts as a death. That is at least 917 packets a second for each agent, against a goal of 400.
Batches do not help, since each host has one death in 5 s. Nor does [the witness](the-witness.md) take that load, as it leaves out containers, QEMU and aborted sockets. So a death must go only to those whom it concerns.

## The design

**An address has a home.** A hash of the tenant and the address picks three hosts on the ring. The owner's host registers the address there. A host that has connections to an address subscribes there, and learns its owner.
From then on it subscribes at the owner's host, which sends it that VM's departure, death and next owner. The homes are needed only to find an owner, and to tell of a next owner when the last one's host is dead.

With 20 peers for each of 110 VMs, a host follows 2,200 addresses whatever the fleet's size, and is home to 330. In the target's churn, four of the followed addresses die each second, and as many are new.
That is some 40 packets a second with acknowledgements, on top of the 185 that the probes take. At 200 bytes an entry it is about 1 MiB. These figures are reasoned.

| Part | Becomes |
|---|---|
| `Directory` | Stays, with its versions and its rules for a next owner, but holds only the addresses that this host owns, follows or is home to. The log for each pair of hosts becomes a list of subscribers for each address |
| `Census` | Already finds each VM's peers. It must then run every 0.5 s for a VM whose counters have moved, and not only after news. That cost must be measured first |
| A connection younger than its subscription | The dead VM's record stays at its homes for an hour, so a late subscription gets the death as its answer |
| A host's death | Its keepers hold its list of subscribers in place of its addresses, and tell those. Each then asks its own connections, as now |
| A death in mid-migration | The source tells its subscribers that the VM is missing, as now. The target registers at the homes and tells the source, and either passes that on |
| Containers with the default tenant | Their addresses repeat, so they subscribe to the address under every tenant, and to the host that has it |
| `PeerLink` | Goes. A datagram carries its sender's boot, and a record its version, so a replay changes nothing. Only an answer that repeats a fresh nonce is a sign of life |
| The roster | 18 bytes a host, exchanged with the ring's neighbours by digest. A new host is greeted by its keepers alone |
| Alarms, witnesses and `many_doubts.cpp` | Keepers ask each other and the subscribers, and nobody asks the whole fleet. One budget of packets covers all that is sent, so overload only stretches time |

## What it would lose

- A host whose eight keepers die with it has nobody to tell its subscribers. Each subscriber must therefore renew its subscriptions, and doubt a host that does not answer. That error comes after the period of renewal, and not in 2 s.
- A third host's traffic no longer vouches for a host whose agent is cut off, unless that third host is a keeper or a subscriber.
- `vm arrive` without `--tenant` reads the directory at once. It would have to ask the address's homes.

## The order of work

1. Measure a steady census on a host with 50,000 connections. If it takes over 0.01 cores, note the peers at the handshake instead.
2. Give the simulation churn, and counts of packets and bytes for each agent.
3. Send changes only to subscribers, with today's sessions. The referee and the kept schedules must stay as clean as they are.
4. Send alarms only to keepers and subscribers. Then drop the sessions, and delete the relaying through third hosts that the subscriptions no longer need.
5. Give the datagrams new kinds. An old agent must see a new host as one with no VMs, which costs late errors and no reset.
