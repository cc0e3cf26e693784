# Sequence numbers prove a pair

Release 0.3.0 paired two offers whose addresses mirrored each other, after the translations that conntrack showed. It
checked each end against the kernel, but compared nothing that only the two ends of one connection share. Wherever it
misread a translation, ends of different connections got one slot.

Now addresses only propose a pair. In each direction, the reader's `rcv_nxt` must lie between the writer's `snd_una` and
`snd_nxt`. For two quiet connections, a false match needs 64 equal bits.

| Way to read the numbers | Result |
|---|---|
| `TCP_QUEUE_SEQ` | It needs repair mode, in which the program's own `send` fails |
| `TCP_TIMESTAMP` | The two ends show nothing in common |
| A nonce sent on the connection | Not tried: it would be a byte in the stream, or need a tap in each VM |
| `snd_una - bytes_acked`, which is the exact first number | Not tried: a hand-back restarts the counter |
| A BPF program with `bpf_sk_lookup_tcp`, run by `BPF_PROG_TEST_RUN` | Chosen. It is attached to nothing, and takes no lock. It refused all of 3,120 crossed pairs, on Linux 6.1 and 7.3 |

A sender moves `snd_nxt` only after the segment has been delivered, so 1% of proofs failed under bulk traffic. Trying
again at once is no cure, since the sender may have lost its core to the very reader that it woke. The agent keeps both
offers and tries after 1, 4, 16 ms and so on, for 1.4 s. Then it refuses the later one, whose guest offers it again in time.
The range is never widened.

**Costs.** A proof takes about 60 µs with four readings, and a quiet pair needs two. The agent needs the `bpf` call. Without
it nothing is paired, and `doctor`, `ss` and the log say so. A connection whose sequence numbers are rewritten on the way,
as by SYNPROXY, stays on TCP.

**The leads.** `tests/agent/test_agent_proofs.py` has a transparent proxy, two routing domains in one VM, and a REDIRECT
whose port clashes with a direct connection's. All three gave wrong answers on 0.3.0, the last only where the host is itself
the VM. The routing domains are two bound devices with rules of their own, which is how a VRF's sockets look to the agent.
