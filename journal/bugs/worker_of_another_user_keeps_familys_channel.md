# A worker of another user kept its family's channel

**Found by.** A model, as an independent tester.

**How it showed.** A worker called `setuid` while the agent was stopped. Its root sibling's later bytes appeared in its memory.

**Cause.** The worker sealed only its own slots, and left the channel's end to the agent. Its idle socket kept the mapping until the peer's run was over.

**Fix.** Before its rights change, a worker closes each channel in which its side has other desks, and seals every ring there. Those are the first two steps of the agent's own seal, which does the rest.

**Test.** `tests/bugs/isolation/worker_of_another_user_keeps_familys_channel.py`
