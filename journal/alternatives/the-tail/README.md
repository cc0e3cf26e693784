# Trials for the tail

[The agent and the tail](../../the-agent-and-the-tail.md) has the results.

| Patch | Applies to | Design |
|---|---|---|
| `restart-switches.patch` | d1703c62 | A copy of the build in a folder `x-k` keeps every home at a stop. In `x-o` a new worker starts on one core, and in `x-d` the agent always takes as few as it needs |
| `no-homes-on-tcp.patch` | The commit that added this folder | A mesh with under a quarter of its bytes on rings never overfills a hearth, and so mostly has no homes |
| `paced-return.patch` | The parent of 84e92bd3 | An arrived VM's quiet connections return to rings a few at a time |
| `suspended-homes.patch` | e8998362 | A stop ends every home, and the next agent gives each back as its process calls |

[Homes that give way](../../homes-that-give-way.md) has the results of these.

| File | Applies to | Design |
|---|---|---|
| `switches.patch` | 6286845a | A file chooses the shape. Its letters add short slices, canaries, or homes that hold only while a thread sleeps. Larkspur notes each step of a request |
| `second-switches.patch` | "Make homes give way within a burst" | Its letters turn off each way of stepping out |
| `windows.py` | Either | Takes one lab through the switches |
| `paths.py` | The first | Splits the time of typical and slow requests |
