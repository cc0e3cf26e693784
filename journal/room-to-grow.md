# Room to grow in the layout and the messages

Until 0.4.0, a message had to have exactly its size, and an unknown type ended the session. So any addition raised a version, and
every running program stayed on TCP until it was restarted. Release 0.5.0 raises both versions once more. The rules that should
spare later releases that are at the top of `wire/messages.hpp`.

| Option | What became of it |
|---|---|
| An agent that speaks several versions | Not built. Each would need its own pool, sealer and tests for ever |
| Tagged fields in each message | Not built. The library has no allocator, and a fixed start with an ignored end does the same |
| **Ignore what is unknown, and give each side a word of features** | Chosen. The words are in the mailbox and the channel, since a new agent adopts channels before their programs have called |

No feature exists yet, so the tests play the later release. A scripted guest sends longer messages, unknown flags and an unknown type. A library that is
loaded into the agent does the same to real programs. Reading the code for that showed that a guest would have leaked an unknown message's descriptors.

## Programs of 0.4.0

We first meant to leave their channels to the old agent, which seals them at a stop, and at a reload that finds other versions on disk. That is not enough.
It may be killed first. And a program with unread bytes keeps its sealed channel mapped, which the new agent could not tell from an open one, so it would refuse the VM's departure.
So `local/last_release.cpp` has the few words of that layout that a seal touches.

Two things are refused, and lose nothing. `pidfd_getfd` fails on a program of 0.4.0 while that still maps a channel. And after going back, 0.4.0 refuses the departure of a VM that still maps a new channel.
