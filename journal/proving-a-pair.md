# Sequence numbers prove a pair

**Partly replaced.** Most pairs are now proved by [tickets and claims](birth.md), and this serves those that have no ticket.

Release 0.3.0 paired two offers whose addresses mirrored each other, after the translations that conntrack showed. It
checked each end against the kernel, but compared nothing that only the two ends of one connection share. Wherever it
misread a translation, ends of different connections got one slot.

Now addresses only propose a pair. In each direction, the two sockets' streams must have begun at the same number. That is
`snd_una - bytes_acked` at the writer and `rcv_nxt - bytes_received` at the reader, give or take the SYN.

| Way to read the numbers | Result |
|---|---|
| `TCP_QUEUE_SEQ` | It needs repair mode, in which the program's own `send` fails |
| `TCP_TIMESTAMP` | The two ends show nothing in common |
| A nonce sent on the connection | Not tried: it would be a byte in the stream, or need a tap in each VM |
| A BPF program with `bpf_sk_lookup_tcp`, run by `BPF_PROG_TEST_RUN` | Chosen. It is attached to nothing, and takes no lock. It refused all of 3,120 crossed pairs, on Linux 6.1 and 7.3 |

**The first proof was wrong.** It asked only that each reader's `rcv_nxt` lie between the writer's `snd_una` and `snd_nxt`,
and we reckoned that a false match needed 64 equal bits. But a first number is a hash of the addresses, with one key for all
namespaces, plus a clock of 64 ns. The two legs of a transparent proxy begin 3,000 to 8,000 apart, which one unacknowledged
message covers. A tester had the proxy bypassed within five connections. The range also failed 1% of true pairs under bulk traffic,
since a sender moves `snd_nxt` only after delivery.

The first numbers never move, so traffic matters only if a counter is read in the instant between two stores. The agent keeps
both offers and tries again after 1, 4 and 16 ms. Then it refuses the later one, whose guest offers it again in time.

**Costs.** A proof is two runs of the program, each with a change of namespace. The agent needs the `bpf` call. Without
it nothing is paired, and `doctor`, `ss` and the log say so. A connection stays on TCP if its sequence numbers are rewritten on the
way, as by SYNPROXY, or if `TCP_REPAIR` has rebuilt either socket, which restarts the counters.

**The leads.** `tests/agent/test_agent_proofs.py` has a transparent proxy, two routing domains in one VM, and a REDIRECT
whose port clashes with a direct connection's. All three gave wrong answers on 0.3.0, the last only where the host is itself
the VM. The routing domains are two bound devices with rules of their own, which is how a VRF's sockets look to the agent.

## Reference: connections without a ticket

These are the present rules in full. The manual has the common cases.

Two BPF programs on a cgroup prove each connection's ends at its handshake, so that they take rings without the agent. The service attaches them to `/sys/fs/cgroup` by `nearwire tickets attach`, and the Helm chart by the setting `cgroup`.
They need cgroup2, `CONFIG_CGROUP_BPF` and `CONFIG_DEBUG_INFO_BTF`, and `nearwire doctor` warns if they are absent. They run at each TCP handshake and each `getsockopt` on the machine, and their table takes about 35 MiB.

The agent itself pairs a connection that has no ticket, which costs much more CPU time. It does that after six calls, or after up to 1,536 in a process whose recent connections ended too soon to repay it. These have no ticket:

- a connection that is dialled by a process whose connections close within a second and average under 7 requests, or under 20 if each has a thread of its own;
- a connection that is older than the programs, has been restored, has changed hands, or is in a VM under QEMU;
- a connection whose handshake took over a second, as it can with `TCP_DEFER_ACCEPT`;
- every connection of a VM in whose namespace, or whose host's, nftables or iptables has had a rule for a conntrack helper since the last reload. The agent finds a new rule within a second. A connection that has a helper stays on TCP.
  Put the port in `tcp.ports` if a helper is assigned in another way, or in another conntrack zone, and the port is not the helper's usual one.

Once a server has forked 32 times, a child's inherited connection stays on TCP for 64 calls, or for 1,024 while the server forks over 50 times a second.

To go without tickets, set `Environment=NEARWIRE_TICKETS=0` with `systemctl edit nearwire`. Then run `nearwire agent drain`, `nearwire tickets detach` and `nearwire agent undrain`. Removing the package detaches them too.
If you have set `cgroup`, give that folder to `tickets detach --cgroup`.
