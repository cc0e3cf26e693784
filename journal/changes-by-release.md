# Each release's changes in full

[The changelog](../CHANGELOG.md) has the upgrade steps and the new features. These are the fixes and smaller changes.

## 0.6.0

### Where connections end or change hands

- Bytes that have arrived in a ring are no longer lost to a later reset, kill or crash, and none comes twice after a change of user or near the descriptor limit.
- A crash no longer reads as an end of file when its address is used again, and a killed program's reader no longer waits for ever if a packet is lost.
- A child's bytes or FIN no longer overtake its parent's, and its half-close no longer resets the peer.
- A killed writer's last bytes reach the socket's next holder after a departure, under another user, beyond `rmem_max` and, with `CAP_NET_ADMIN`, without loopback.
- A process's exit no longer touches other programs' descriptors.
- A close, an exit or an `exec` on unread bytes resets as TCP does, and a failed `exec` leaves no trace. `close` and `shutdown` no longer stall a second for each socket while the agent is away.
- A close delivers every byte when TCP is short of memory or the peer's window is tiny. Send buffers pass 1 MiB only for bursts that the peer has read, and rings respect `tcp_notsent_lowat`.
- An ended VM's last bytes survive its own slow link, and its finished connections are not aborted.
- Recalls go on if other software hides or detaches the tickets.
- A read no longer gives `EAGAIN` just after `poll` has shown bytes, and a socket that takes a new slot keeps its edges.

### Rules, sharing and other programs

- Firewall rules hold for idle, pooled, loopback and link-local connections, and a firewall's quick restart resets none. A reload keeps `tcp.ports`.
- Turning `wide_families` off takes effect, a worker that changes user loses its siblings' channel, and claimed slots stay within the budget.
- Declarations survive a full disk, a power cut and a restore. `unset`, restarts, checkpoints and discovery follow them.
- `trial` and `capture` no longer get containers killed for memory. Nearwire no longer disturbs the passing of descriptors, net_cls classes or other programs for `getsockopt`.
- Programs with glibc before 2.16 no longer get `ENOSYS`, and `execveat` and `pidfd_getfd` work where libc lacks them. From Linux 6.8 the loader obeys Landlock.
- A program that turns on Syscall User Dispatch before its first socket stays on TCP, and Go programs no longer pay for idle threads at each sleep.
- `doctor` names forking servers of an earlier release, and `vm depart` works after a restart into 0.5.0.

### Rings from a connection's birth

The kernel now [proves a connection's two ends](../docs/install.md#tickets) at its handshake, and they take rings by themselves, for their first or second request.

- The service and the chart attach two BPF programs to `/sys/fs/cgroup`. **If you start the agent in another way, or cgroup2 is mounted elsewhere, set `cgroup`.** Otherwise the agent pairs each connection itself, which is slower. `nearwire doctor` has the check `tickets`.
- **If a firewall or a sensor reads connections' first bytes, set `tcp.first_exchange = true`.** If tc or Open vSwitch gives a conntrack helper to an unusual port, put that port in `tcp.ports`.
- The workers of a service [share their channels](../docs/architecture.md#desks-and-families) if the kernel lets them read each other's memory. `wide_families` lets others do so.
- Quiet connections now use rings too, except [on a crowded host](a-crowd-of-quiet-workers.md). The reason `too_quiet` no longer occurs.
- After a migration has brought two VMs together, an idle connection returns to rings at its next use.

### The recall

Bytes that are unread in a ring are now [sent again over TCP](../docs/architecture.md#the-recall) when a connection leaves it. The agent no longer rebuilds sockets in repair mode, and a `fork` ends no rings.

- **Drain before you upgrade from 0.5.0.** The package does that itself, and undoes it afterwards. From source or with the chart, run `nearwire agent drain` first and `nearwire agent undrain` last. Running programs keep their connections, on TCP, until you restart them.
  One that still has ring bytes unread from before the drain can read them itself. If it hands that socket to another program first, the connection is reset.
- A container that has run through the upgrade can now be checkpointed. So can a paused one, which `ctr task checkpoint` needs.
- Keys for kernel TLS can now be set after the peer's FIN.
- `vm depart` fails after 4 s, and the VM stays, if the kernel will not take the VM's unread ring bytes back.
- `nearwire doctor` no longer has the check `hand-back`.
- A connection is reset if its unread ring bytes would have to pass a BPF socket map's program for sends. A forked child meets a killed peer's end of file as a reset.
- A process that has had thousands of threads opens and closes sockets as fast as a fresh one.
- A process with thousands of connections starts a program by `fork` and `exec` faster.
- The agent has one more process, `nearwire-keeper`. It shares the worker's memory, so tools that add up processes count that memory twice.
- A reload takes about half the CPU time on a host with 120,000 idle connections.
- Memory that holds unread bytes stays in the budget after a departure, a drain or a restart of the agent.
- A reload into another release has sleeping programs unmap their channels, so that release no longer refuses their VMs' departures.

### Programs

- Lightly loaded Go programs use less CPU time, since a short turn no longer wakes the runtime's monitor, and they now get [homes](../docs/architecture.md#homes).
- One rule now sizes the homes, and a full host uses every core. `NEARWIRE_HOMES=0` keeps one program out.
- Large files that a process sends by `sendfile` on several connections at once now go by TCP, which copies less.
- An event loop with no connection on rings no longer spins, and the library adds less to a start, a `fork` and an `exec`.
- Programs on musl 1.2.5 and 1.2.6, on a musl that is built for size, and Debian 13's static BusyBox now use rings. They stayed on TCP with the reason `system_calls`.
- A server whose children exit without closing their sockets, as PostgreSQL's do, could come to keep its shorter connections on TCP for too long. It no longer does.
- A computed jump to just before a `syscall` no longer goes astray in a large program or beside a large mapping. A `syscall` that cannot be made safe against that is left alone, and its process stays on TCP.
  So does one that only the padding behind its routine could serve, as in the shared Scudo allocator of LLVM 14.

### Kubernetes

- A namespace's label `nearwire=on` puts its new pods under Nearwire, and `nearwire=off` sends all its pods to TCP at once. The chart therefore adds a container to each node's pod, and a role that can list namespaces. Build the image anew, or set `namespaceLabels=false`.
- `agent tcp --vm` and `tcp.vms` take `NAMESPACE/` for all pods of a namespace.

### Network policy

- **Rings obey the network.** A connection that a new rule, a downed link, a route or a deleted conntrack entry would stop on TCP leaves its rings within a second, with the reason `blocked`. It used to go on. [The agent's page](../docs/operations.md#firewalls) has the limits.
- **Upgrade Nearwire inside VMs under QEMU too.** They use TCP until then.
- `probe_seconds = 0` now stops only the periodic probes. The agent no longer keeps an entry of its own in conntrack's tables.

### The fleet

- In [a fleet of more than 256 hosts](asking-before-a-reset.md#reference-crash-detection), an agent now learns only of the addresses that its VMs talk to, and of its share of the rest. So `nearwire_fleet_addresses` is lower there. To keep the old way, raise `fleet.directory_hosts`. Hosts can be upgraded one at a time.
- A short cut that overloads the links between racks brings fewer verdicts on living hosts.
- `fleet.partition_ms = "patient"` keeps connections through a minute of one host's silence, and two minutes of several hosts' together. The agent's default is unchanged.
- **The chart is now patient by default,** so the partners of a node that dies wait a minute for their errors. To keep the 2 s, set `settings.fleet.partition_ms=1400`.
- **If you install the chart with `helm template` or Argo CD,** copy the key of the Secret `RELEASE-fleet` into a Secret of your own, and name that in `fleet.existingSecret`. The chart otherwise refuses to render, since it would make a new key each time.
  Set `fleet.port=7946` too. A new installation now takes 9742, because MetalLB and Swarm use 7946, and only `helm upgrade` can look up the port that it has.
- Two metrics and the check `silences` of `doctor` say how long healthy hosts have been silent. A new alert fires when agents cannot hear each other.
- A run whose name has gone to a new run gives its partners their errors when its `--pid` ends.
- A crashed VM's own host sends its resets, so most partners get their errors even while both agents are frozen, and partners outside Nearwire get them too. Each agent has one more process for that, `nearwire-resets`.
- A VM's sockets are reset on several cores when there are very many.
- An agent that has stood still no longer pings every host.
- A server that exits while its reader is cut off, with only its FIN left to send, no longer gives that reader a reset if its host's first ping is late.
- A supervisor no longer replaces a worker that only waits for a core.
- [Eight rare combinations of faults](keepers.md#their-causes), most with a standby that takes over an address, no longer reset a living connection or delay an error. After a crash, errors can take a second longer while another host is slow to answer.
- On an overloaded host, the agent could reset connections whose peer had answered it, or those of a VM that had just resumed. It now keeps both.

### Resets

- A reset that is lost while a VM is paused no longer leaves its reader waiting.
- A connection on rings is reset if a BPF socket map or a packet rewriter sends it bytes that ring bytes may have overtaken. That includes a map that sends into a quiet connection.
- A reset that a program has not yet read lasts through any number of moves by CRIU, and a clean close no longer comes back as a reset. After `vm depart --images`, a VM hears of resets only when it has arrived.

### Tenants

A tenant is now [declared](../docs/tenants.md), and a name alone never gives one. The agent converts the tenants that earlier releases stored, and `nearwire tenant list` shows them.

1. **Give `--tenant` with each `vm add` in a new namespace,** or run `nearwire tenant set vm/NAME TENANT` once. Otherwise a VM that had a tenant shares memory with nobody after a crash or a reboot.
2. **Run `nearwire tenant set container/NAME TENANT`** in place of `vm add --tenant` for a container of `ctr`. Otherwise it shares memory with nobody after a restart.
   A tenant that 0.5.0 stored for one now overrides the annotation of any container with that id, so `tenant unset` it before you use the id for another.
3. **Give `--tenant` to each `vm arrive --netns` without `--images`,** as `--tenant ''` for a VM that has none. Otherwise the VM shares memory with nobody, and the command warns. It used to join the empty tenant, whatever it had before.
4. **Before you go back to 0.5.0,** note your tenants and delete `/var/lib/nearwire/tenants.json`. Repeat each `vm add --tenant` afterwards, since that release cannot read the new form.

- VMs that arrive without their tenant no longer share `unknown-tenant`. Each is alone, and still hears of crashes.
- A restored container obeys its new host's `containers.by_default`.
- An address that `vm add` gives a container survives a reload while no link has it yet.
- `agent leave --undo` no longer puts a container in the place of your VM.
- `apt remove` leaves the runtimes and the CNI plugin, so that engines can still exec, stop and restart their containers.

### Figures and advice

- **`nearwire trial`** [measures what each service gains](../docs/traffic.md#measure-the-gain) on a live host. `status` and the metrics show its result.
- **`nearwire capture`** [writes a VM's traffic as pcapng](../docs/operations.md#capturing-traffic), and leaves it on rings. Run `make deps` again before you build, since it needs libwiretap.
- `nearwire bench stock` measures [a shop of stock software](../docs/performance.md#three-hosts). It and `bench chain` need the Python packages in `tests/bench/packages.txt`.
- **No command estimates the cores that rings save any more,** because those figures were false for most software. If you read `cores_saved` in the JSON of `traffic`, `assess` or `advise`, use the shares of messages there, and `messages_per_second` in `affinities`. In place of `services` in that of `status`, read `trial` in each of its `hosts`.
  The metric `nearwire_service_saved_cores` and the alert `NearwireCostsMoreThanItSaves` are gone. Graph `nearwire_service_cores` and `nearwire_service_kernel_cores`, which are measured.
- **Give `advise --kubernetes` the new option `--workloads`,** or it patches only Services. **Take out the patches of 0.5.0,** which can gather a database's replicas on one node. The new ones keep replicas spread, keep a workload's own affinities, and leave pinned and unmoved workloads alone.
- SHARE in `status` is now of the last half second. The new column OVERALL has the old figure.
- `assess` no longer counts connections that are too short for rings, or that stay within one process.
- `traffic` and `advise` count shared memory once, know Go under Nearwire and Deployments with long names, and find both ends behind a sidecar, a masquerading host or a closed listener. A rule for an absent VM no longer stops `traffic`.
- `doctor` names the programs that use TCP after an upgrade until they are restarted.
- **`nearwire bench` now starts cold.** To compare with earlier results, pass `--cold=false`. It also runs sockmap in every scenario of one host, unless a program splices. Give `--paths` on a kernel that cannot load it.
- `vm save` and `vm restore` work with QEMU 11. To end QEMU 11.1's warning about `-mon`, run `nearwire libvirt prepare DOMAIN --apply` again.

### epoll and descriptors

- epoll reports a ring connection's end of file before other connections' later bytes, with any number of ends and any size of array. That includes a killed peer's, if it came over 20 ms earlier.
- `epoll_wait` no longer changes entries past the count that it returns.
- A blocked `accept` keeps its descriptor number in a process that has been at its limit before, or whose pipes use up the numbers.
- Threads that poll one pipe beside their sockets no longer sleep on, in a rare race, when the program writes to that pipe and closes it.
- Closing a socket with `SO_LINGER` can no longer close another thread's file.

## 0.5.0

### Changed

- Hosts of 250 VMs and a dense host at its peak serve nearly twice as many requests per CPU-second as under 0.4.0. The shop serves fewer below its peak and with large messages.
  At light load, under migration and with Java, the tail can be far longer than 0.4.0's. [Performance](../docs/performance.md) has the comparison.
- A host with 12 or more processes for each core gives them one shared home. That shortens its tail to about a third, and can cost a quarter more CPU time.
- The number of channels on a host follows `vm.max_map_count`.
- The two ends of a fast stream share one core while that takes less CPU time. Such a stream can be up to a third slower than on two cores, and `homes = false` switches this off.
- `sendfile` reads its file in larger steps, and returns to its ring after a spill.
- A host whose VMs keep opening connections spends less on the fleet's churn, and agents send fewer repeats over a link that is dropping them.
- Static programs, threaded ones and servers that start a thread for each call get homes. Go programs do not.
- The agent keeps off the homes even when only one core is left, and busy event loops keep theirs while it restarts. So restarts and commands delay fewer requests.
- A connection that is used too rarely for rings to pay stays on TCP, and `ss` says `too_quiet`.
- An event loop with many peers no longer reads every peer's channel at each wait. A process may have 1,024 channels, up from 256.
- The default `budget` is `auto`, which grows from 256 MiB to 1 GiB on a crowded host. To keep the old bound, set `budget = "256MiB"`.
- Under the backstop, a program outside Nearwire gets `EBUSY` from `pidfd_getfd` on a socket that is on rings. It used to read past the ring's bytes.
- A restart of the agent keeps connections on their rings, under systemd or in a pod.
- Each host is watched by eight others, so its idle traffic does not grow with the fleet.
- In a fleet of ten or more hosts, agents cut their own traffic and hold their verdicts while it overloads a link.
- The agent examines offers on several cores. `status`, `ss` and the metrics are made away from the thread that pairs and seals.
- A server that forks for each connection loses less to Nearwire.
- A VM's death costs a host only the connections that it touches, and departures travel in the fleet's acknowledged log.
- `nearwire/name` overrides the CNI plugin's name. A switch also matches the name that a container asked for, and `status` marks one that matches no VM.
- A writer whose ring is full waits a moment for its reader before it spills, so fast streams stay on rings.
- The shop holds twice as much shared memory while the budget has room.
- A socket with a `TCP_USER_TIMEOUT` under 20 s gets a whole ring.
- An uninstall leaves `libnearwire.so` in place, and says so, if a program's start is held up just then.

### Fixed

Lost or wrong bytes:

- Beside a host's BPF socket map, streams could be reordered, and a hand-back could send a client its own request. A socket in such a map now stays on TCP, as does
  one with a firewall helper. `ss` gives the reason `rerouted`, and `doctor` has the check `socket-maps`.
- After a CRIU restore, a command that was started by `vfork` skipped unread bytes.
- A peer's crash during a CRIU dump could read as a clean end after the restore.
- After a `close` that the library did not see, the next file with that number read or wrote the old connection.
- The systemd drop-in gave a static program `LD_PRELOAD`, which could put the linker's complaint into a stream.
- A VM that exited while its reader was cut off lost its last bytes.
- nginx's `send_timeout`, `SO_SNDTIMEO` and `TCP_USER_TIMEOUT` cut off slow, steady readers that TCP serves.
- After a stop, a pause or a migration, a blocked read took bytes ahead of a signal that had come first, so a handler's exception left a gap.
- Beside a writing thread, a clean exit or `exec` reset the connection, and an urgent byte entered the stream. `SO_LINGER` was lost if it was set during a fork.
- A read gave an end of file when another thread's long `send` had met a reset. So did a socket that `pidfd_getfd` took beside its close, which now gives `EBUSY`.
- Bytes came twice after a holder was killed in `splice`. The first `splice` of shared ring bytes now costs a hand-back. With no agent, or with the socket in an epoll set, such a death resets the connection.
- The dynamic linker complained into a stream after an uninstall, a deletion of the library or a static launcher's `chroot`. Each `exec` now passes the library as a descriptor, which costs about 0.14 ms.
  Commands now stay on TCP if they are started under Valgrind, or by a launcher with its own seccomp filter while their standard error is a socket.
- The search of a program's code missed some jump tables, computed gotos and calls among constants. A program with a jump that it cannot account for near a `syscall` now stays on TCP. A first search of glibc takes 13 ms, up from 8.
- A dynamic program with one thread could send a read's buffer to its peer from code that it had copied.
- An error took the place of a stream's last bytes if the agent's worker was killed just after a VM's exit, a child lowered its hard descriptor limit, or `splice` had no memory.
  If the worker is replaced within 2 s of a crash, errors can now take 1.2 s in place of 0.2 s.
- A command skipped unread bytes if another thread closed its socket before the `exec`. Such a close now makes a hand-back, which takes up to 5 s if the agent is frozen.
- A forked child that gave a socket to io_uring and closed its descriptor skipped bytes.
- A container that was restored from a `--leave-running` checkpoint could skip or repeat bytes. Under podman and runc, such a backup's outside connections now never resume, even idle ones.
- A firewall helper in another conntrack zone went unseen. It is now found on its usual ports.
- Behind a packet rewriter that adds bytes, a ring could overtake bytes that were still on their way. Each return from TCP now costs about four more system calls, and waits for the peer's acknowledgement.
  Over a slow link a blocking write can wait 4 ms for that, and a non-blocking one 2 ms. The last 31 bytes on TCP are compared too.
- A backup by CRIU alone, or a checkpoint that was restored twice, skipped or repeated what rings had carried since. A socket that CRIU has dumped now uses TCP until it has sent its peer's whole window, and at least 64 KiB.
- A connection that was reset before a CRIU move could read as a clean end, and a clean close after one could read as a reset.
- A read, fork or spawn in the middle of another thread's `close` skipped unread bytes, or missed a reset. In a process with threads, closing a socket on rings now makes one more system call.
- A process that took a socket with `pidfd_getfd` could swallow its holder's write or `shutdown`, and missed a reset. The call now gives `EBUSY` if the holder is stopped for 5 s inside a write.
- After a peer was killed, a child's `exec` could make its parent read bytes twice, or drop the peer's last bytes. Reads of such a socket now make about five more system calls.
- A child that woke while its parent passed a socket on repeated the parent's last byte. A child with system calls of its own could miss what its parent got by ring.
- A jump that distant code computed into a redirected call, a copy of such a call beside threads, and constants that were called by a computed address could make a wrong call or skip bytes.
  Each `syscall` in a program's own code now takes a page of memory. Those of libc and Go take none.
- An unseen `dup2` or `close` sent bytes to the old connection, and an unseen copy of a socket skipped bytes.
  The JVM, Node and other programs that generate code now make one system call for each read, write and event on rings, and 1,024 for a close on unread bytes.
- The backstop missed a socket that CRIU had restored, a thread that blocked both its signals, and an unseen child's `exec`.
- A socket map that took a socket in the middle of a hand-back gave its unread bytes to the peer. It still can beside unacknowledged bytes.
- A peer's death on unread bytes read as a clean end if the client had retried `connect`, had reconnected on a number where a thread was still reading, or had an uncollected `MSG_ZEROCOPY` completion.
- A read could take the next file's bytes after another thread had closed its socket, and a child could skip bytes after a failed `dup3`.
- The drop-in put the linker's complaint into a stream if the unit's sandbox was for `ExecStart` alone, or if a later command was a static launcher.
- A file's own error in `sendfile`, or an uncollected zero-copy completion, could turn lost bytes into a clean end of file or a gap.
- After a move by CRIU, a command that inherited a connection read its reset as a clean end. The command and the program now both get that reset.
- A VM under QEMU that was restored from an older file skipped or repeated bytes. After a restore, each of its connections now sends its peer's whole window on TCP first, and at least 64 KiB.

Tenants and locks:

- Under podman, an image's annotations chose its container's name and tenant. A container whose image names a tenant now shares memory with nobody, unless the operator gives another.
- Any user could take a lock that stopped containers or the agent from starting. Other users can no longer list the state folder.
- A container lost its tenant, or an added address, when a network was added or removed, after `agent leave`, or if it started while the agent was away. Stored records gain fields that 0.4.0 ignores.
- `containers.by_default = false` was forgotten at a reboot. The chart now mounts `/var/lib/nearwire`.
- A tenant from `vm add --tenant` or from discovery ended with the VM's namespace. It now outlasts a crash, a restart and a checkpoint. One from `vm add` also outlasts a reboot, in `/var/lib/nearwire/tenants.json`.
- After `vm remove`, the CNI plugin, a service's start or `leave --undo` registered the VM again.
- While the agent was away, root in another container of a pod could pose as it. A lease's signature now has 64 bits in place of 32.
- An image's `NEARWIRE_ENABLED` overrode the operator's opt-out, and its annotations chose the tenant after a move.
- A container lost its tenant if it started with no network or during `agent leave`, or was checkpointed with no agent. The sidecar of a disabled container that names a tenant now stays on TCP.
- A container lost its tenant, or took another's, after `podman rename`, in a pod, beside discovery, a neighbour or a sidecar, on its return to a host, or if it was wired by hand. Stored records gain more fields that 0.4.0 ignores.
- A settings file in UTF-16 hid an opt-out.

Containers:

- The Helm chart dropped a node's other runtimes under containerd 2, and refused a file of version 4.
- Under CRI-O, a pod could choose its own name and tenant.
- A container that was deleted while no agent ran left its name and tenant to the next one in its namespace.
- A restore reset connections whose packets arrived before their sockets were back, and a move of over 1.4 s reset those of a VM that had `--pid`.
- CRIU could not dump a process that slept through `vm depart`.
- Under the default tenant, a moved container's crash gave no error to partners on its old host.
- A program that was restored on a machine with less uptime got no rings, and its timeouts could end early.
- A checkpointed VM's partners were reset early, or never, if its host rebooted, failed or was retired, or if its agent was stopped or reloaded.
- A container stayed departed after a checkpoint that was interrupted or met an absent agent. A backup called off the operator's departure, and a restore could leave resets blocked.
- Containers in podman's pods or on the host's network could not be moved. While one of the latter is dumped, the whole host's network uses TCP, and its crash errors wait.
- A checkpoint of 0.4.0 could not be restored after an upgrade. The upgrade now keeps that release's library.
- With the CNI plugin, a failed restore reset the partners, and a restore or a new container at that address could hide a crash. A namespace with an awaited address is now registered only when its container starts.
- A container's partners got no error if it left a network during a departure.
- A container that had moved ignored `containers.by_default`, and could not restart after a move to another build and back.
- Removing a checkpointed container's pod reset its connections if a sidecar still ran there.
- A container in a namespace that the operator had added could take that VM over, undo its removal, or fail its checkpoint. A container whose VM had another name died unreported.
- A checkpoint reset the partners of a container that was wired by hand, and failed for a program that had moved a socket to another descriptor.

The agent and the fleet:

- A VM that had just been added or had just arrived could, rarely, be taken for dead, and its connections reset.
- A stalled disk or an old copy of the state folder could cost a connection.
- A host whose fleet address changed stayed in the fleet under the old one too.
- A firewall that lost its table dropped what a connection on rings sent over TCP, until the next probe. Such connections are now probed within 0.5 s.
- A connection that was made within 20 ms of `vm add` could be reset while CRIU held its other end.
- After a pause that stopped a host's clock, a crash of one of its VMs gave no error, and a migration from it could reset connections.
- A program that had a home and went idle missed cores that were later added to its cpuset.
- From Linux 6.9 on, a busy lock on links no longer resets connections to a host that is behind a queue.
- `nearwire ss` showed `pairing` in place of the true reason whenever a refused connection was offered again.
- `nearwire assess` took busy connections for short ones on a host with very many open descriptors.
- A refused `vm add` unregistered a running VM, and one during a departure could hide a crash, reset a living VM or call the departure off.
- `vm remove --crashed` did nothing after `agent leave` or a loss of state.
- A reload, a read-only state folder, a service's restart or an interrupted removal could leave a VM wrongly registered.
- A new agent waited only 1 s for a dying one. It now waits up to 20 s, and so takes that long to refuse beside a frozen one.
- The first hand-back after a boot reset its connection if a kernel module was slow to load, and so could a burst of hand-backs on a busy machine.
- The supervisor killed a worker that was waiting for the kernel's lock on links. This fix needs a restart of the service, since a reload keeps the old supervisor.
- The agent's keepalive on an IPv6 connection kept a link from being deleted.
- A new worker could wait 20 s for the kernel's lock on links, and systemd's watchdog killed an agent that waited for it. These fixes need a restart of the service too.
- Under the default tenant, a peer's crash gave no error during the partner's migration, if the partner's host had had the peer's address, or if that lay in the host's second subnet.
- Discovery hid a VM's death in a migration, and lost a VM after a container had visited its namespace.
- A crash gave no error on a VM's link-local addresses beyond the eighth, or if the worker was killed while it reset the dead VM's sockets. Each crash now writes one small file.
- After a reload, `vm remove --crashed` reset nothing for a departed VM. A reset that was lost in a migration could stay lost.
- A new worker could reset connections to a VM that had migrated behind a network queue. So could the end of a partner's pause. Behind a queue, a new worker now waits two round trips and 0.6 s.
- A queue that let through only an arrived VM's old packets counted as a partition. In a fleet of two, a host's crash now gives errors up to 10 s late if one of its VMs arrives on the other within a second.
- An agent that had lost its live state forgot the VMs under QEMU, or all of them if its worker died too. `agent leave` froze a QEMU that was migrating.
- On a busy machine, a crash's error could take over 2 s if the address had a new owner with a firewall.
- After going back to 0.4.0, the agent ignored `SIGINT`.
- `tcp.vms` took a list or a pattern for one name, and `tcp.ports` took a published port for a range. Both are now refused.
- `status` counted routed bytes as the host's own, `doctor` missed blocked pings, and `advise` took a CronJob for a Deployment.
- `make test` failed on a machine that has MPTCP switched off.
- A backup of the state folder that lacked the link `live` called off departures and undid tenants.
- A plain `vm depart` overrode a later `--within`, a new fleet port ended the wait for a restore, and a failed repeat of `depart --images` spoilt the images.
- A killed supervisor lost up to 5 s of the totals, and a dangling link at `agent.toml` silently gave the defaults.
- A pause that ended while the agent stood still could reset a connection to a peer that had migrated. Just after such a stall, the error for a death in a migration now takes 1.3 s in place of 0.2 s.
- A dumped VM's partners were reset if its agent lost its live state, and `fleet pause` counted hosts with 0.4.0 as having confirmed.
- After a loss of state, `drain` left rings running and `leave --undo` missed containers. An agent that starts afresh can now take 3 s longer.
- `nearwire ss` omitted a departed VM, and gave a wrong reason after an arrival or under a low limit on open files.
- A service with the drop-in that started during an uninstall brought the agent back.

Sockets:

- Keepalive ended a connection whose request waited in a ring for a paused VM. A slow keepalive still can, if the writer forks during the pause.
- A write could give `EAGAIN` just after `poll` or epoll had called the socket writable.
- A pool of forked servers, such as PostgreSQL's, took up to 20 s to reach rings.
- Lost packets after a hand-back could leave a reader waiting for ever. The agent now probes until the peer answers.
- Near its descriptor limit, a threaded epoll server could hang, get an event that it had not registered, or get a one-shot twice. While it has unread ring bytes, its sleepers now wake every 10 ms.
- A periodic signal restarted `exec`, descriptor passing, `unshare` or `clone` for ever, and a held `SIGCONT` cancelled a later stop.
- epoll lost mount and perf events, starting a command used up its parent's poll event, and `select` mishandled hung-up and closed descriptors.
- `TCP_USER_TIMEOUT` ignored a lone request to a paused peer. Its time can still start up to 2 s late.
- A lingering close or a long `sendfile` held up other threads, a child's negative timeout went unseen, and a closed socket's port stayed in use.
- epoll could report a socket that had been emptied, and a departure restarted a terminal's timeout.
- A socket that was passed long after its peer's clean close showed an error.
- An epoll wait could report a hand-back as a hang-up.
- A forked child could keep a raised `SO_RCVLOWAT`, and an option that gave `ENOBUFS` could be set all the same.
- A blocking `splice` waited for more room than it needed, and a `sendfile` with a timeout returned short to a slow reader.
- A busy server's fork charged its pool to its peer, which could be killed for want of memory. The fork now zeroes up to 8 MiB for each channel.
- `shutdown`, `SO_SNDBUF`, `TCP_NOTSENT_LOWAT`, `SIOCOUTQ`, `poll` and epoll could go wrong during a hand-back, and other threads' calls waited for a frozen agent.
- A socket at its `TCP_NOTSENT_LOWAT` was called writable, and `sendfile` could leak a descriptor of a locked file.
- `exec` reset a connection with unread bytes in a removed VM's forked child, or at a descriptor above 1,023 with no agent.
- A signal beside `vm depart` did not end its call, and two signals in a masked wait could leave one unblocked.
- After `vm remove`, `exec` reset a connection with unread bytes in an orphan, or in a program that had arrived with the VM or predated an upgrade.
- `epoll_wait` wrote past the count that it returned, listed an end of file out of order, and missed a killed peer for a watch with no events.
- Near the descriptor limit, `accept` gave `EMFILE` too soon. A new file could miss the lowest free number, and a raised limit skipped some.
- `FIONREAD` counted bytes twice after a child was killed in a hand-back, and a half-closed writer's heir read a clean close as a reset.
- `close_range` beside a lingering close could cost a later file, and an heir near its descriptor limit read a clean close as a reset.

## 0.4.0

### Now on TCP

[Compatibility](../docs/guarantees.md#sockets), [programs](../docs/guarantees.md#programs) and [containers](../docs/containers.md) have the whole lists.

- A connection that has gone through `exec`, been passed, taken, spliced or handed back, or on which either end has called `shutdown`.
  So sshd, servers that are started for each connection, and workers that are passed connections lose their rings.
- A process's connections while a forked child holds them, as during a snapshot of Redis.
- A stream that outruns its reader, until the reader has caught up. Bulk transfers therefore gain much less.
- A connection whose sequence numbers a proxy or a firewall rewrites.
- A program with a `syscall` that cannot be shown safe to redirect, or with writable code from an unknown generator, such as .NET and PyPy.
  A plugin of the JVM, Node, Erlang or PHP that maps such code counts as one.
- A program that has an `int $0x80`, keeps a `syscall` among executable constants, or runs code that its file does not show.
- The children of a static program that does not get the loader, and of a process under a filter that nobody has vouched for.
- A process that is within 672 descriptors of its limit, or within an eighth and 32 of a small one.
- A socket that is given to NBD, KCM or a BPF map, and a process that opens generic or iSCSI netlink or usbip's files, or mounts 9P.
- A blocking socket that is given a `sendfile` of a file with `O_DIRECT`, of a file of `/proc`, or of most devices.
- A container with an AppArmor profile of its own, or whose only links are taps.

### Fixed

Each bug has an entry in [the journal](bugs) and a script in `tests/bugs`.

- **Crossed connections.** Behind NAT or a transparent proxy, ends of two different connections were paired.
  A thread that closed or moved a socket while another started a program could give its unread bytes to another connection.
- **Wrong bytes** came from a reader's long pause on a host that was short of shared memory, from a blocking `MSG_ZEROCOPY` send, from several threads on one socket, from a descriptor that was closed under a call,
  from a socket that was connected anew, and from a `writev` or `dup3` with stray bits in the upper half of an `int`.
- **Skipped bytes and false ends of file** followed many ways of forking, executing, passing or taking a socket, a peer's death beside a reading thread or behind a
  backlog, errors that a long call or a hand-back swallowed, and a stack overflow that the program caught.
- **Redirected calls** lost the CPU's flags, or were missed where a jump table, a computed goto, io_uring or generated code led to them.
- **Foreign text in streams** came from the systemd drop-in and from the dynamic linker, also during an uninstall.
- **Lost tails** followed a container's or a VM's clean exit, also beside a reader's pause or a queue. Others followed a slow reader's shut window, a hand-back with a full window, a reload during a half-close, and the crash of an MPTCP socket's partner.
- **A departed VM went back to rings** after `vm add`, an agent's restart, a failed reload, a stalled disk or a restored backup.
- **Needless resets** came from ordinary migrations, reused addresses, other containers' ends, sandboxes, helpers that a server started,
  a child that was killed as it read, checkpoints, hand-backs in a crowd, a keepalive probe that a pause had lost, a pause after a migration with no fleet,
  and a restart with a full disk or a restored state folder.
  While the agent was away, they came from hand-overs and from an `epoll_ctl` after a `fork`.
- **Hangs** came from `splice`, lost edges in epoll, `TCP_INQ`, `lockf`, `closefrom`, a lingering close, a child that inherited an epoll set,
  a reset that was lost in a migration, a killed `vfork` child or its parent, and another thread's `EMFILE`. Redis left its last clients below `maxclients` unanswered.
- **Crash errors never came** through a published port, after a reload, a failback, a repeated `vm add` or a migration that was called off, between default tenants on different hosts,
  or for a container with a sidecar or a second network.
  A reload registered VMs that had ended or left, and a full state folder or a refused configuration kept new containers out.
- **Crash errors came late** after a worker's restart on a host with many VMs, behind a queue, and when the partner's host was cut off.
- **Waits were wrong.** A pause lengthened `poll`'s timeout, and epoll could report a hand-back as a hang-up, or report a closed socket.
  Beside another thread's command, a wait could miss a byte or an end of file, or report a byte that had been read. A JVM's virtual threads received only by TCP.
- **`sendfile`** failed half-way on files of `/proc` and with `O_DIRECT`, put off signals, and timed out while it made progress.
- **Containers did not start** with file capabilities, a tailored profile or a read-only root. On Debian 12, podman's AppArmor profile kept them on TCP.
- **Programs died** of a fork beside `posix_spawn`, a uprobe, their own seccomp filter, a copy of their own code, a second signal on an alternate stack, or the memory that stalled clients took.
- **One user or VM could harm others** through the site lists, a netlink message, the agent's open files or its budget.
- **Upgrades and reloads** left the old agent running or none at all, hung, or forgot `agent leave` and the totals.
- **The agent** kept descriptors of ended programs, stood still during `agent leave` on a full host, and could not reload near its limit on open files.
  It could forget a `vm add` that it had confirmed, and its stop could take 90 s under systemd in a container.
- **Commands** took names such as `[a,b]` for syntax. `top` ended when the agent paused, `assess` missed redirected ports, and `make uninstall` ignored `PREFIX`.
  A reload brought back a container that `vm remove` had removed. `ss` was wrong about idle programs, and a restarted container could lose its name.

### Slower

- `exec` and passing take about 10 ms for each socket with unread ring bytes. With the agent away they can wait 5 s, and `fork` 1 s.
- A program's first start after it has changed takes longer: 7 ms for glibc and 30 ms for Caddy, where they took 3 and 4 ms. [Large libraries](one-front-end.md#reference-how-programs-get-in) with executable constants add more.
- A program that changes its user before its first socket spends about 25 ms there for each GB that it has in memory.
- Each thread takes 128 KiB more address space.
- With several threads, a blocking `accept` makes three more system calls, and a blocking `sendfile` that outruns its ring copies 64 KiB at a time.
- A crash's error comes after 0.2 s, not 0.1 s. It takes 1.2 s if the dead VM leaves a carrier and closed sockets with bytes, and can take 1.5 s at an address that has a new owner.
  It takes longer while the partner's link is down, and after a death in a migration while the partner is paused or a host is behind a queue.
- Each `sendfile` on rings makes two more system calls. A slow reader's receive buffer grows, and a `TCP_USER_TIMEOUT` under 20 s makes a ring smaller.
- A departure takes about 25 µs longer for each of the VM's processes.
- `vm add` and `vm arrive` wait until their record is stored. An uninstall takes 3 s longer, and a reload just after a crash up to 1.5 s.
- Each host of a fleet pings every other one every 0.6 s. In a fleet of 64, an idle agent takes 0.57% of a core, where it took 0.23%.

## 0.3.0

### Fixed

- Plug-ins loaded with `RTLD_DEEPBIND` or `dlmopen`, ctypes and libc's own calls could miss bytes, or send them to the wrong peer. Every program's
  calls are now caught at the `syscall` instruction. Dropping code pages with `MADV_DONTNEED` no longer loses bytes.
- Programs failed with glibc before 2.34, AddressSanitizer, ThreadSanitizer, Valgrind or an inherited seccomp filter that kills.
- A hand-back lost bytes with `lo` down, under a strict firewall or Landlock, with Fast Open, or after the process left its namespace. It could
  stall other threads, and wait two minutes. It now waits 5 s for an agent and 5 s for its work, and never fails as a clean end of file.
- Sockets restored by CRIU could be reordered. They now stay on TCP, as do sockets with an unknown option.
- A socket could take less than TCP's would, refuse a write after looking writable, or sleep in a non-blocking call.
- epoll could report a later request before an earlier one. `select` missed descriptors past 1,024, and `poll` and `select` failed at the descriptor limit.
- The child of a `vfork`, or a library's constructor after an `exec`, could miss unread ring bytes.
- `ss -K`, zero-copy completions and `TCP_INFO` were wrong or late on a busy connection.
- Real-time signals changed order. A copy that waited for a page could deadlock the process. Core files held unread bytes.
- A migration could push a process past its memory limit. `ulimit -v`, `mlockall` and a tight descriptor limit harmed programs. Idle threads in `poll` used CPU.
- A clean close could reach its peer as a reset. A crash just after an agent's restart could give `ECONNABORTED`.
- Deep queues, partial partitions, loss and a cut of the agents' network could reset living connections.
- A wrong clock, a quick restart or an IPVS service address could hide a crash.
- A stalled log, a full or stalled state folder, or one VM's slow socket held up the agent.

### Faster

[The journal](figures-of-earlier-releases.md) has the figures.

- Threads gather on few cores while the host has cores to spare.
- Two blocking threads that take turns share a core, and Go programs below their peak use about a sixth less CPU time.
- Calls on rings are about a third as long, and calls on TCP add about 40 instructions.
- Rings run on through a `fork`, and through the agent's death or reload.
- Thousands of threads that each `poll` one socket use their rings.
- Spinning is limited to the CPU time that it saves. `NEARWIRE_SPIN=0` turns it off.
- Short connections are no longer paired, and connections to other hosts are not offered one by one.
- Erlang, MariaDB, sidecars on loopback, sockets bound to a device, and service addresses by IPVS or socket hooks use rings.

### Slower

- A program that makes a thread or a TCP socket starts 0.7 to 1.0 ms later than without Nearwire. It was 0.4 ms.
- A VM that dies in mid-migration is reported after 1.5 s. It was 0.7 s.

## 0.2.0

### Fixed

- Bytes could be read twice if a forked child was killed during a hand-back.
- A threaded, edge-triggered program could miss the first message on a new connection, and hang.
- A peer that died on unread bytes could look like a clean close. Its last bytes and its error now also survive `exec`, stdio and
  descriptor passing.
- A writer could see a clean close if its reader died on unread bytes just as the socket went through `exec` or was passed,
  or while a restarted agent was sealing channels.
- An epoll set that was waited on during a hand-back could miss the bytes. A `vfork` child could make its parent's `epoll_wait`
  fail with `EBADF`.
- A second urgent byte dropped the first.
- A bad buffer killed a thread that blocks `SIGSEGV`, also after `siglongjmp` or `setcontext`. It now gives `EFAULT`.
- `getsockname` lost its answer after a peer had died on unread bytes.
- `shutdown` raised no edge for unread ring bytes.
- An epoll set gave wrong data, or no events, in another process that inherited or changed it.
- `epoll_wait` could report a pipe or other file twice in one call, or raise an extra edge. A set could look readable with no event.
- A hand-back reset the connection if the agent was restarting or died in it, under a low `RLIMIT_FSIZE`, or beside `splice`.
- A hand-back just after a peer had crashed could delay or lose the error.
- A socket taken with `pidfd_getfd`, or read by an io_uring that was set up elsewhere, missed bytes.
- `accept` could give `EBADF` when another thread closed the listener.
- Programs linked dynamically with musl, as on Alpine, failed to start.
- An agent could fall behind with migrations on a busy host, and then report crashes late.
- Healthy connections could be reset after a short partition, or when two agents had one address. A host now counts as crashed
  only after 1.4 s in which no other host has heard it either, and a VM that still answers keeps its connections.
- A crash was reported late if it came in mid-migration and the old host then failed too.
- A VM that started again within 0.5 s of its crash could lose its first connections.
- In a lab, `status`, `ss` and `top` left out a host whose agent was restarting.
- An idle epoll loop could keep a sealed channel mapped.
- A control request with a fraction or an oversized number is now refused.

### Faster

- Light load takes less CPU and has a lower p99, and the peak takes less shared memory.
- An event loop that changes its registrations for each request makes no system call for that while it is on rings.
- Connections reach rings sooner after a fork or a migration, and when many programs start at once. One long write, a burst after a
  rest, and large messages to a reader that pauses briefly now use a ring.
- A stream that is spliced in bulk, as by HAProxy, is read from TCP, which is faster. `nearwire ss` says so.
- Go programs are faster, above all with few connections or beside CPU hogs, and `nearwire run` starts sooner.
- Scripts with a static interpreter, programs in `/dev/shm` and static programs with an executable stack use rings.

### Other changes

- The supervisor replaces a hung agent after 2.2 s, not 1.7 s.
- `lab chaos` also judges bulk transfers' use of rings, and requests that get no answer. `lab crash` cuts the link first.
- Partners of a dead container whose namespace still answers get their error after 1 s, not 0.2 s.
- `nearwire bench` shows the median ratio of five or more rounds.
- The package has copyright and changelog files.
