# Getting into containers

## The problem

To use release 0.2.0 in a container, one had to chain a CNI plugin, mount the library, and change the command or set `LD_PRELOAD`.
The first does not exist under podman's netavark or Docker, and the last stopped musl programs and missed static ones.

## Options

| Way | Why it lost or won |
|---|---|
| `LD_PRELOAD` through a CDI device or an admission webhook | It cannot reach Go or static programs, and a webhook does not know an image's entrypoint |
| OCI hooks | They cannot change the command, and know nothing of `exec` |
| NRI | Debian's containerd 1.6 and podman lack it |
| A wrapper around runc | Chosen. Every engine can name its runtime, and all commands pass through it |

Only the wrapper was built. The others fall short by their specifications.

## Decisions

- **Register at `start`.** Podman and Kubernetes set up the network before `create`, but `ctr --cni` does so between `create` and `start`. At
  `start` the addresses are there, and no code of the container has run that could have chosen them.
- **Name no process as the container's life.** A container may end while its namespace lives on with other programs in it, and the agent would
  then reset their connections. The kernel closes a dead container's sockets anyway. So the wrapper removes the VM at `delete`, when its last
  container goes, and resets partners only if the namespace has gone too.
- **Keep a file for each container.** When a Kubernetes node boots, pods start before the agent's own pod. The agent reads those files as it starts. They
  also give CNI's GC its list.
- **One tenant for each host.** Every podman host has 10.88.0.2. In one tenant, a container's end on one host would reset connections to its namesake on
  another. Pods share a tenant, since their addresses are unique in a cluster, and cannot choose it.
- **Mount under `/dev`.** That is a tmpfs, so the root may be read-only, and `podman diff` shows nothing.
- **Take podman's name from conmon's command line.** Podman 4.3 puts it nowhere in the OCI configuration. Labels are not there either, so the
  opt-out is an annotation or a variable.
- **Let containerd write its own table.** The chart copies runc's settings from `containerd config dump`, so the cgroup driver and the
  plugin's name are right for that node, and it has containerd read the result before it replaces the file.

## Cost

The median of twelve alternating runs on a busy machine: `podman run` took 263 ms with runc and 252 ms with the wrapper, and `podman exec` 211 and
197 ms. So the cost is below the noise. `nearwire run -- true` takes 2.6 ms as a static program and took 2.5 ms before, against 1.3 ms for `true`.

## Wrong guesses

- Podman sets `_CONTAINERS_ROOTLESS_UID` for root too, so the first wrapper took every container for rootless and did nothing.
- Podman decides what a runtime can do by its file name, so `--cgroups=disabled` needs a line of configuration.
- The kubelet insists on writing three of the machine's sysctls, and its switch for user namespaces does not forgive a read-only `/proc/sys`. The test
  gives it copies of those files.
- We expected a Kubernetes node to need emulation. In namespaces of its own the whole test takes under two minutes.

## What these tests found in the guest

- A Go server's second connection stayed on TCP. Every third call took the slow path, which is where traffic was counted, and in Go's cycle of
  read, write and empty read that could always be the empty one.
- A pod's connection through a Service used its ring in one direction only. kube-proxy rejects a SYN until the Service has an endpoint. The retry
  succeeded, but the ICMP message stayed in the socket's error queue, so `poll` reported an error for ever and the reader kept to the kernel.

## Socket hooks

Cilium connects a socket straight to the backend, and has `getpeername` give the service's address. So the client's offer named a
connection that the kernel did not have. `SO_PEERNAME` goes through the same hook. A dump would find the socket by its cookie, at 0.55 ms
each. But the backend's offer already holds the true addresses, so the agent tries those on the client's socket with one exact lookup. That costs
one more lookup for each connection. IPVS needed nothing, since it writes its choice into conntrack's reply tuple.

## What was run

The README's three commands run in a test under `systemd-nspawn`, with podman's cgroups off. They also ran once with no setting at all on Debian's
6.1 kernel with cgroup v2, under emulation, where 99.7% of the bytes used rings. No registry is reachable from the tests, so all images are
made locally. Docker, CRI-O, containerd 2, SELinux, Cilium itself and a cluster of several nodes were not run.

## Reference: the runtimes

These are the present rules in full. The manual has the common cases.

### Annotations, names and tenants

| Annotation | Default | Meaning |
|---|---|---|
| `nearwire/enabled` | The setting `containers.by_default` | `true` or `false`. Without it, the container's variable `NEARWIRE_ENABLED` does the same, within the limits below |
| `nearwire/name` | The container's name | The VM's name. A name that is taken gets a number after it |
| `nearwire/tenant` | One for each host | Only VMs of one [tenant](../docs/tenants.md) share memory. Name one if the network spans hosts |
| `nearwire/move-seconds` | `900` | How long its partners keep their connections after a checkpoint |

Podman gives a container the annotations of its image too. The runtimes read the image's manifest in Podman's storage, and ignore each annotation that has the same value there, except `nearwire/enabled=false`.
If that is `nearwire/tenant`, nobody can tell whether you also asked for it, so the container gets a tenant of its own and shares memory with no other.
The same happens to a container with that annotation whose image is in an additional store that `storage.conf` does not name. Take the annotation out of the image, or name the store.
nerdctl passes on no label of an image that could choose a tenant.

An image can set `NEARWIRE_ENABLED` too. So `true` there overrides `containers.by_default = false` only if the runtime reads the image in Podman's or Docker's own storage, and finds that it does not say the same.
Use the annotation for such an image, for a pod, and wherever containerd stores the images.

`nearwire vm add` overrides a container's tenant and addresses for as long as it keeps its network namespace, whatever networks come and go. [Tenants](../docs/tenants.md) says what a restart keeps.
After `nearwire vm remove`, the container is registered again only by `vm add`, or by a restart. With the plugin alone, a DEL of its last network and a new ADD count as a restart.

A container is registered with the addresses that it has when it starts. Containers that share a network namespace are one VM, with the first one's name. If the first container after a pod's infra container names a tenant and is not under Nearwire, the others stay on TCP unless the CNI plugin registers them. Discovery leaves alone a namespace whose container names a tenant.
A container that starts in a namespace which you have added is part of your VM.
A [switch](../docs/operations.md#sending-traffic-to-tcp) also matches the name that any container in a VM has asked for, which `vm list --json` shows among its `aliases`.
One whose only links are taps, as under slirp4netns, is registered as 127.0.0.1. It stays on TCP, but hears of crashes.

A container with a named tenant hears only of that tenant's crashes. One with the default also [gets an error](asking-before-a-reset.md#reference-crash-detection) when its peer on
another host of the fleet dies, 1.2 s later. That covers a port that is published at the address of a host's `fleet.listen`, and a peer at its own
address. If that lies in a subnet of this host's other than the one of `fleet.listen`, the peer's host must live to name the connection.

### How a command gets Nearwire

The real runtime executes the command itself, with Nearwire's library added to `LD_PRELOAD`. A Go or static program needs
[the loader](one-front-end.md#reference-how-programs-get-in), so it is started by `nearwire run`. The runtimes do that only where it cannot change how the program starts.

| The container or command | What happens |
|---|---|
| A Go or static program in the image or a bind mount, or a script that one interprets | It is started by `nearwire run` |
| The same, if it is setuid, has file capabilities, or is executable only through a capability | It stays on TCP |
| A program for another processor, or a command of `exec` in a container that has hidden `/dev/nearwire` | It stays on TCP |
| A seccomp profile that refuses a call that Nearwire needs | The container stays on TCP. The engines' default profiles refuse none |
| An AppArmor profile other than the engine's default | The container stays on TCP |
| No `/proc`, or a `/dev` that is not a tmpfs together with a read-only file system or a namespace of users | The container stays on TCP |

Such a container is still registered, so its partners get an error if it dies.

### Containers that are not registered

A container stays on TCP, and is missing from `nearwire vm list`, in these cases:

- It was created with another runtime, or by a bare `nearwire-runc run`. Create it again as above.
- Its `nearwire/enabled` is anything but `true`, or it has none and `containers.by_default` is false. That holds for a restored container too.
- It has no `nearwire/enabled`, it started before the agent after a reboot, and the last agent's `--set` or `--config` had turned `containers.by_default` off. A file in `/var/lib/nearwire/opted-out` records that.
- It has no `nearwire/enabled`, and `agent.toml` has a mistake while no agent runs or while it says anything about `containers` but `by_default = true`. With any other mistake, the running agent's setting decides.
- It started while the state folder's disk was full and no agent ran.
- It is rootless, or has no address.
- It uses the host's network, and [the host is not registered](../docs/install.md#a-systemd-service).

Podman's `--cgroups=disabled` needs `nearwire-crun` in `runtime_supports_nocgroup` in `containers.conf`.

### Kubernetes nodes

The chart reads containerd's configuration of version 2, 3 or 4. To configure containerd yourself, set `node.configureContainerd=false`, and add a runtime `nearwire`
with runc's settings and `BinaryName = "/opt/nearwire/bin/nearwire-runc"`.

Under CRI-O, add `nearwire-runc` as a runtime yourself. Its pods get their names and tenant in the same way.

The tests run Kubernetes 1.34 on one node, with containerd 1.6 and kube-proxy's iptables mode. The chart's change to the configuration
has also been checked with containerd 1.7, 2.1 and 2.3. The tests call the runtime as Docker and CRI-O do, but run neither. SELinux and Cilium are untested.

### The CNI plugin

The runtimes need no plugin. If you start programs with `nearwire run` yourself, or want a tenant for each network, chain
`{"type": "nearwire"}` after the plugin that gives out addresses. The plugin is `/usr/lib/cni/nearwire`, and
`man nearwire-cni` explains its options `tenant`, `stateDir` and `required`. Networks that share a container must name the same `tenant`, and the annotations override the plugin's name and tenant.
A container's other networks are registered only if it names a tenant too.
Under a seccomp profile, as most containers are, such programs
also need [`NEARWIRE_SECCOMP_TRIAL=yes`](inherited-filters.md#reference-inherited-filters).
