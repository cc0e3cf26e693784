# An idle loop kept a channel that it had never used

A model found it in the short chaos run, of which it failed about one in 45. Release 0.3.0 has it too.

**How it showed.** `nothing-leaked` broke: an idle Go program still had one channel mapped, 40 s after the end.

**Cause.** A set began to listen to a channel, and to the process's bell, only when one of its sockets took a slot
there. If the connection ended between the grant and the slot, the set stayed on the direct path. The agent's seal then
woke nobody, and the channel stayed until the program's next call.

The first guess was a notice lost with a worker, since one had been killed just before. But the sleeping thread's address was
in the direct path's `epoll_wait`. The kill had probably only caused a new channel to be made, just before a host's crash
reset that VM's connections. That order was read from the logs of one run.

**Fix.** When a process maps a channel, each set that has watched a connection starts to hear the process's bell. It goes
on doing so until the process has no channel. So a loop whose own connections are all on TCP takes the mixed path while
its process has a channel. That cost was not measured.

| Option | What became of it |
|---|---|
| Name the lane in the grant, and have that lane's set listen to the channel | Not built. Sets and polling threads share lanes, so the wrong sleeper could get the channel's bells |
| Decline a grant when no offer stands | Not built. The connection may also end after the grant |

A program that sleeps in any other call keeps such a channel until it next wakes. Shared sets were
[fixed later](idle_loop_on_shared_set_keeps_channel.md).

**Test.** `tests/bugs/memory/idle_epoll_loop_keeps_unused_channel.py`.
