# A new worker or a departure forgets the memory of ended channels

This bug is open.

**Found by.** A model, as what was left of [the first fix](ended_channels_escape_the_budget.md).

**How it shows.** A writer has exited or departed, and its reader is slow. The channel's pages stay, but after a change of worker or a departure
the budget no longer counts them. So does a drain. A departure or a drain first frees the blocks that
hold no bytes, but what is left adds up for as long as the readers do not read. The pages go when the reader has read them and the writer has made a call or ended, and no byte is at risk.

**Cause.** The agent learns that a reader has left from the channel's own memory. A new worker maps only the channels that it adopts, and the
agent may map nothing of a departed VM.

**Why it stays.** The agent could keep the claim, and look each second whether the reader still maps the memfd. But a reader that makes no call
keeps its mapping, so each migration would hold budget for an unknown time, and send other connections to TCP. That was not built.

A later try used inotify, which reports the end of a memfd with no mapping and no polling. It worked, and showed that the writer matters too. After a departure on 20,000 unread
bytes, the reader read them and unmapped the channel. Its 28 KiB were still there 10 s later, and went at the idle writer's next call. So a claim that lasts as long as
the pages would be held by idle programs, and the agent could not free it as it frees other pools. Keeping the mapping is possible after a drain or for a dead writer, but leaves out departures, which are the common case.

**Test.** `tests/bugs/memory/new_worker_forgets_ended_channels.py`, which is expected to fail.
