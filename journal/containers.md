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
