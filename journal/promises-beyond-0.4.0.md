# What the manual promises beyond 0.4.0

A model compiled this list from README.md, docs/ and CHANGELOG.md at 1e41e3e5, and wrote none of the code.
It has the promises that the list for 0.4.0 lacks. Figures of speed are left out, and each source page has the exceptions.

| No. | Promise | Source |
|---|---|---|
| 1 | A host that runs 0.4.0 can be upgraded with no connection dropped, and what earlier releases stored opens whole. | CHANGELOG.md |
| 2 | Hosts can be upgraded one at a time in any order, and crash news crosses between 0.4.0 and 0.5.0. | CHANGELOG.md |
| 3 | The package refuses to upgrade a running release older than 0.4.0. | CHANGELOG.md |
| 4 | A program that was started under 0.4.0 keeps its connections, on TCP. From 0.5.0 on, running programs keep their rings across an upgrade. | CHANGELOG.md |
| 5 | After `agent drain` and a reload, a host can go back to 0.4.0. The package drains and detaches the backstop itself. | CHANGELOG.md |
| 6 | An uninstall leaves `libnearwire.so` in place, and says so, if a program under Nearwire is stopped, frozen or held up in its start. | docs/install.md |
| 7 | After `SIGTERM`, rings wait `restart_seconds` (60) for the next agent, and then go to TCP. A restart of the service or its pod keeps the rings. | docs/agent.md |
| 8 | `SIGINT` and `systemctl stop` send all connections to TCP at once, and `SIGINT` ends every home. | docs/agent.md, docs/compatibility.md |
| 9 | The agent's live state is in `/run/nearwire/live`. If that is lost, it reads `state.json`. If the state folder is on another mount, a command is answered only once the file has its change, unless the disk is full or takes over 0.5 s. | docs/agent.md |
| 10 | A restarted agent starts afresh if its state folder has been emptied, and waits if that folder's disk has stalled. | docs/agent.md |
| 11 | A stalled disk or an old copy of the state folder costs no connection. `depart` fails for want of storage only if `/run` is full and several hundred VMs were added since. | CHANGELOG.md, docs/agent.md |
| 12 | The backstop catches reads, writes, `splice`, `sendfile`, `execve`, `dup` and `close` that go round the library, and they get the right bytes. It works while the agent is down. | docs/agent.md, CHANGELOG.md |
| 13 | `backstop attach` updates the hook with no gap, and `detach` takes it away only once the agent has drained, left or stopped. Earlier connections are guarded from the next reload. | docs/agent.md |
| 14 | Under the backstop, an outside `pidfd_getfd` of a socket on rings gives `EBUSY`, and an io_uring or 32-bit call that goes round the library gives `ECONNRESET`. | docs/compatibility.md |
| 15 | Under the backstop Ruby with YJIT gets rings, and an inherited epoll set gets its rings back. Rings for .NET and PyPy were withdrawn, since both could lose bytes. | CHANGELOG.md, docs/programs.md |
| 16 | A firewall that loses its table has its ring connections probed within 0.5 s. | docs/agent.md |
| 17 | A socket in a BPF socket map, or with a firewall helper, stays on TCP with its bytes in order. `ss` says `rerouted`, and `doctor` names the maps. | CHANGELOG.md |
| 18 | podman and runc move a busy container by checkpoint and restore, with no Nearwire command and no `--file-locks`, also to a host with another build. Restored connections return to rings. | docs/migration.md, CHANGELOG.md |
| 19 | After a checkpoint that fails or has `--leave-running`, the container runs on and returns to rings. A failed restore can be repeated on any host. | docs/migration.md |
| 20 | A dumped VM's partners keep their connections for 15 minutes, or for `nearwire/move-seconds` or `--within`, even if its host goes away. Then they get an error. | docs/migration.md, docs/fleet.md |
| 21 | Bare CRIU moves a VM with `vm depart --images` and `vm arrive --images`, also if its processes sleep through the departure. | docs/migration-reference.md |
| 22 | A restore skips no unread bytes, a peer's crash during a dump never reads as a clean end, and a program restored on a machine with less uptime keeps its timeouts. | CHANGELOG.md |
| 23 | A process that a departure wakes goes on with the rest of its timeout. | docs/compatibility.md |
| 24 | Each step of a migration can be repeated safely, and `vm remove --crashed` on the source gives errors to the partners of a VM that dies on the way. | docs/migration.md |
| 25 | VMs under QEMU use rings and migrate live with their unread bytes. This is experimental. A VM that lacks anything uses TCP, and `doctor` names it. | docs/real-vms.md |
| 26 | The package alone changes nothing in libvirt, the hook ignores domains that are not prepared, and `prepare` without `--apply` only prints. | docs/real-vms.md |
| 27 | `libvirt prepare --undo` takes out all but the IOMMU. Prepared domains still start once the package has been removed. | docs/libvirt.md |
| 28 | Without a departure, libvirt and QEMU refuse to migrate or save a prepared domain, also while the host has no agent. Internal snapshots are always refused. | docs/libvirt.md |
| 29 | After a failed or interrupted `libvirt migrate`, or the death of either `libvirtd`, the VM stays and its rings return. `--postcopy` and `--dname` are refused. | docs/libvirt.md |
| 30 | `vm add --qemu`, `vm migrate`, `vm save` and `vm restore` do the same for plain QEMU. A QEMU that ends, or a VM that is reset or shut down, counts as a crash. | docs/libvirt.md, docs/fleet.md |
| 31 | Rings between VMs under QEMU go to TCP when either agent ends or reloads, and return with the next. | docs/libvirt.md |
| 32 | `nearwire traffic` shows each pair of services on a host or in a fleet, as a table, JSON or metrics. A host that does not answer is named, and the others are still shown. | docs/traffic.md |
| 33 | A service is a VM's name without its replica's suffix. A message on rings is one write. Only the 1,000 busiest pairs have series, and the rest add up as `(other)`. | docs/advice.md |
| 34 | The agent's unauthenticated port repeats its last sample of traffic for at least 1 s, and does no accounting between samples. | docs/advice.md |
| 35 | `nearwire advise` moves nothing, and lists moves in the order in which to make them. They respect tenants, pins, 110 VMs and 80% of a host's cores and memory, and half of a service's replicas on a host. A host that is past a limit is not made worse. | docs/traffic.md, docs/advice.md |
| 36 | In a file of rules, a later rule overrides an earlier one. A pod stays unless it belongs to a Deployment or a StatefulSet. | docs/advice.md |
| 37 | `advise --from` reads any tool's file with the documented fields, `--html` writes one file, and `--kubernetes` writes patches for Kustomize. | docs/advice.md, docs/traffic.md |
| 38 | `assess` and `status` estimate the cores that rings save each service. `doctor` names two services that make 600 connections in a minute, and the setting that cures it. | docs/traffic.md, docs/reasons.md |
| 39 | `ss` gives the reasons `io_uring`, `many_pollers`, `too_quiet` and `other_kernel`, the causes of `system_calls` and `shared`, and the field `inode`. | docs/reasons.md, CHANGELOG.md |
| 40 | `fleet pause SECONDS` (up to 600) keeps a machine's connections while it is paused. It returns once every host has confirmed, warns after 2 s if some have not, and fails if none has. A crash meanwhile gives errors when the time is up or the host reboots. | docs/fleet.md |
| 41 | `fleet retire` removes a host, and refuses one that still answers and has VMs. An agent that starts there again rejoins. | docs/fleet.md |
| 42 | With `fleet.second_key_file`, hosts change the key one at a time in three steps. A host whose fleet address changes leaves the old one. | docs/fleet.md, CHANGELOG.md |
| 43 | Eight observers watch each host, so its idle traffic does not grow with the fleet. In a fleet of ten or more, agents hold their verdicts while they overload a link. | docs/fleet.md |
| 44 | A VM that exits while its reader is cut off still delivers its last bytes. A VM that has just been added or has just arrived is not taken for dead. | CHANGELOG.md |
| 45 | The default `budget` is `auto`: 256 MiB, and more with over 40 VMs or 1,024 channels, up to 1 GiB, a 32nd of the machine's memory or a quarter of the agent's limit. | docs/configuration.md |
| 46 | A process may have 1,024 channels, and a host's limit follows `vm.max_map_count`. | docs/configuration.md |
| 47 | Discovery does not register a namespace again while a running VM has its address. | docs/configuration.md |
| 48 | `nearwire/name` overrides the CNI plugin's name. A switch also matches any name that a container asked for, and `status` marks one that matches no VM. | docs/runtimes.md, CHANGELOG.md |
| 49 | A pod, also under CRI-O, is one VM named `NAMESPACE/POD`, and cannot choose its name or tenant. A container that was deleted while no agent ran leaves neither to the next. | docs/containers.md, CHANGELOG.md |
| 50 | The chart reads containerd's configuration of version 2, 3 or 4, and changes nothing unless every other setting comes out as before. It has alerts and a dashboard. After an uninstall, pods go to TCP about a minute later. | docs/containers.md, docs/runtimes.md |
| 51 | A connection that is passed or inherited through `exec` reaches rings once it has one holder, unless it had a hand-back. | docs/compatibility.md |
| 52 | A busy process keeps its rings while one forked child leaves the sockets alone. Its `fork` may wait 20 ms, for 1% of its time at most. | docs/compatibility.md |
| 53 | A forked child sees only the ring bytes of connections that it holds, and only those sent after the fork. | docs/configuration.md |
| 54 | Any number of threads can each poll a connection beside shared pipes, and keep their rings. | CHANGELOG.md |
| 55 | After a `close` that the library did not see, the next file with that number does not reach the old connection. | CHANGELOG.md |
| 56 | The systemd drop-in gives a static program no `LD_PRELOAD`. | CHANGELOG.md |
| 57 | nginx's `send_timeout`, `SO_SNDTIMEO` and `TCP_USER_TIMEOUT` do not cut off slow, steady readers that TCP serves. | CHANGELOG.md |
| 58 | Keepalive does not end a connection whose request has waited over about 2 s in a ring for a paused VM, unless the writer forks. | docs/compatibility.md |
| 59 | A write gives no `EAGAIN` just after `poll` or epoll has called the socket writable, and an epoll wait reports no hand-back as a hang-up. | CHANGELOG.md |
| 60 | A writer whose ring is full waits a moment before it spills: 2 ms, or 4 ms for a fast stream. An epoll loop stops waiting once its turn has lasted 0.1 s. | docs/architecture.md |
| 61 | A pool of forked servers reaches rings promptly, and `sendfile` returns to its ring after a spill. | CHANGELOG.md |
| 62 | A lightly loaded Go service runs on one thread, and waits at most 4 ms for more when it computes. Held wake-ups are made within 250 ms. | docs/architecture.md |
| 63 | An idle program with a home sees cores that are added to its cpuset later. | CHANGELOG.md |
| 64 | `NEARWIRE_EAGER=patient` makes a first call wait up to 20 s for its rings. | docs/configuration.md |
