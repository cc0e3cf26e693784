# Who talks to whom

## The problem

Rings carry only local traffic, which is 3 to 7% in ByteDance's published clusters. Nothing told an operator which services to put together. `top` named pairs on one host only, by bytes,
and left out every connection that did not last its whole interval. Accounting was to cost the main job under 1%.

## Options

| Question | Options | Chosen |
|---|---|---|
| When to count | Running totals for each pair, fed by the meter's regular looks. Or two listings a few seconds apart, when somebody asks | Two listings. The regular looks skip a VM that is all on rings, and on a dense host they come minutes apart, which misses connections that live 30 s. Totals by peer address would also grow without end as pods are replaced |
| Who names a remote peer | Each agent, or whoever gathers the samples | The gatherer. The fleet's directory has no names, and 110,000 of them would be kept by every host. So the pairs' metrics come from one exporter, as gauges, and not from each agent |
| How to reach other hosts | The fleet's datagrams, or the port for metrics | The port. A sample is tens of kilobytes, and must never delay news of a crash. It has no authentication, so a caller there gets the last sample again until about 300 times its estimated cost has passed |
| The HTTP client | libcurl, cpp-httplib or Asio's stream | Asio, which is linked already. The others would load a TLS library into every command and the agent |
| Messages on rings | Bytes over the VM's mean size, or a count for each socket | A count. The guest kept one already, and now stores it beside the bytes. Its record would have grown from 32 to 40 bytes and straddled cache lines, so the descriptor and the reason share a word |
| Messages on TCP | Segments, or an estimate | The estimate. A 5 KB message is four segments but one write, so advice would have preferred whatever was on TCP. A message's last segment is half empty on average, so messages are twice the unused room, and at most the segments |
| Short connections | The kernel's notices of closing, which [cost them 18%](counting-tcp.md). Or TIME_WAIT | TIME_WAIT. It has no counters, and only the end that closed first has it. So each VM's unseen bytes are shared among the closings that either end remembers, on any host |

These were weighed, and only the chosen ones were built.

## Cost

A write to a ring has two more stores, to lines that it wrote already. `instructions.calls` passed with its limits unchanged. An agent does nothing else until it is asked, and a sample costs it about two runs of `ss`.

## What it gets wrong

- On Larkspur with 87% of its calls on TCP, one sample had 37.6 MB and 9,433 messages a second, where Larkspur counted 37.3 MB and 7,518. A small message leaves more than half of its segment empty, so a mix of sizes comes out high.
- A VM with short connections to a cache and to a file server has its unseen bytes shared by count, so the cache gets too many.
- A connection that ends in a reset leaves no TIME_WAIT.
- A VM under QEMU is not sampled, since its sockets are in another kernel.
- Services are guessed from names. A StatefulSet's pod looks like any name that ends in a number, and a long Deployment's name is cut by Kubernetes. `replicas_of` corrects that.

## What a second look found

Advice for 300 random small fleets was checked against each limit. Five listed one move more than `--moves`: the search went back to its best placement, and kept the count of the one that it had left. It now counts again.
`--hosts` took port 99999 for 34463, and now refuses it. A small saving read "about 0.00 cores".

Samples came out whole while VMs migrated, crashed and restarted, and while an agent reloaded or drained. A migration during one took 0.12 s. Malformed requests, odd names and 28 variants of a file of rules did no harm. These stay:

- With `--prefer-same-host`, 15 of 150 fleets got moves whose forecast was no saving, which the sentence shows. We take the cause to be traffic that is already more local than evenly loaded replicas allow. Such advice now has no moves.
- 256 waiting requests for `/traffic` fill the port, so `/metrics` is refused until their sample ends. As many idle connections do the same.
- Bytes that a connection sent over TCP before it paired in the same sample show as `tcp` with the reason `on_rings`.
- `--kubernetes` printed nothing if no two pods would gain. It now says so.

## Reference: how exact a sample is

These are the present rules in full. The manual has the common cases.

- A message on rings is one write. On TCP, messages are estimated from the number and fullness of the segments. That is about a quarter too high for a mix of small and large ones.
- What a VM sent on connections that closed during the sample is shared equally among those that it closed in the last minute. They have the reason `unseen`. The peer is `(unknown)` if no VM closed first.
- An agent does no accounting between samples. Its port has no authentication, so there it repeats its last sample for 1 s, and longer by 0.5 s for each VM and 2 s for each 1,000 sockets.
- A pair's port is the one that reaches the server's VM, before any redirection to a sidecar. The answers to a masquerading host are shared among its clients by the bytes that each has received.
- A server that has closed its listener is taken for a client if its port is among the ephemeral ones.
- Memory that processes share counts once, unless reading it takes the agent over 2 s.
- [Benchmarks](figures-of-0.5.0.md#the-manuals-figures) has what the moves saved, and compares the advice with published placements.
