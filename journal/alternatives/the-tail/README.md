# Trials for the tail

[The agent and the tail](../../the-agent-and-the-tail.md) has the results.

| Patch | Applies to | Design |
|---|---|---|
| `restart-switches.patch` | d1703c62 | A copy of the build in a folder `x-k` keeps every home at a stop. In `x-o` a new worker starts on one core, and in `x-d` the agent always takes as few as it needs |
| `no-homes-on-tcp.patch` | The commit that added this folder | A mesh with under a quarter of its bytes on rings never overfills a hearth, and so mostly has no homes |
| `paced-return.patch` | The parent of 84e92bd3 | An arrived VM's quiet connections return to rings a few at a time |
| `suspended-homes.patch` | e8998362 | A stop ends every home, and the next agent gives each back as its process calls |
