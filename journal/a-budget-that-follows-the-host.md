# A budget that follows the host

## The problem

With 5,500 channels in 256 MiB, most began with one page and could not grow far. In `nearwire bench dense`, spills then took 0.18 to 0.29 cores in `sendmsg` alone.

## Options

| Option | Verdict |
|---|---|
| A fixed part of the machine's memory | Not built. Pools take what they are allowed, so a host of 40 VMs would pass its 256 MiB |
| Raise the budget whenever it is nearly spent | Not built, for the same reason |
| **6.4 MiB for each VM with a channel, or 256 KiB for each channel, from 256 MiB up to 1 GiB** | Chosen |

It also stops at a 32nd of the machine's memory, and at a quarter of the agent's own limit, since ring pages are charged to the agent. Neither takes it below 256 MiB.
That benchmark now uses 600 to 730 MiB, and spills take about 0.01 cores. Larkspur uses 273 MiB with 110 VMs, and 415 MiB with 250.

## Roomier pools

[They were tried before](waiting-for-the-reader.md#roomier-pools-did-not-pay), and no gain stood out. They are in now because a larger host's pools would otherwise pay a price from an eighth of the budget on.
Larkspur's bytes on rings rose from 99.4% to 100%, and its agent at 40% fell from 0.023 and 0.029 cores to 0.015, in two rounds. They were not timed alone.

Whole first blocks may take three eighths of the budget, not one. On a host with 256 channels, one with no connection is kept for two minutes while memory is spare, because traffic that shifts comes back. Both are reasoned, and not measured alone.

## Fixed sizes

A process may have 1,024 channels, not 256. Its sets of channels are read only as far as it has ever used them.
The agent's cap of 50,000 channels stays, since each takes one of its 65,530 mappings. [Quiet connections get no channel](too-quiet-for-rings.md), so the host that met it now has under 300.
