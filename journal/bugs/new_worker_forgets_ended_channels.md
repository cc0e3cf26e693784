# A new worker, a departure or a drain forgot the memory of ended channels

**Found by.** A model, as what was left of [the first fix](ended_channels_escape_the_budget.md).

**How it showed.** A writer had exited or departed, and its reader was slow. The channel's pages stayed, but the budget no longer counted them. No byte was at risk.

**Cause.** The agent kept a sealed channel only for the survivor of a session's end. It also held to a rule that it maps nothing of a departed VM.

**Fix.** Each seal now keeps the channel for every process that stays and is in a slot with unread bytes, and a new worker takes such channels over. The agent frees their empty blocks as each process leaves.
The rule was needless for a namespace: the departed VM gets a copy, and the agent maps only what the process that stays maps too. It still holds for a VM under QEMU, whose memory is unplugged.
A channel that is sealed because the operator has lowered the budget is not kept.

| Rejected | Why |
|---|---|
| An inotify watch on the memfd, which was built | It worked, but an idle writer kept 28 KiB for 10 s after its reader had left, and the agent could not free those without a mapping |
| To free all pages once the recall is over, by reasoning | A reader that lost its core while it followed a chain of records would find zeros, and reset the connection |

**Test.** `tests/bugs/memory/new_worker_forgets_ended_channels.py`
