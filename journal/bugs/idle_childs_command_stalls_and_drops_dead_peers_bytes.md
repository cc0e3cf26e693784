# An idle child's command started late, and dropped a dead peer's last bytes

A model tester found it before release, in the [rings beside an idle child](../beside-an-idle-child.md).

**How it showed.** A peer sent 100 bytes and was killed on an unread request. An idle child's next command started 5 s late. With the socket in an epoll set, the parent
then read `ECONNRESET` without the 100 bytes.

**Cause.** The waking child turned a known loss into a doubt, for which no proof could come. So its hand-back timed out, and the connection was dropped.

**Fix.** The child reports the loss as its parent would, and both do so through the gate. The parent may have left the slot with proof of its own. So the child still only
doubts if the channel was sealed while the peer lived, if the peer's end has not reached the kernel, or if it would have to take the kernel's error from the other
holders. [A later fix](doubt_drops_dead_peers_bytes.md) keeps the bytes in those cases.

**Test.** `tests/bugs/fork_and_exec/idle_childs_command_stalls_and_drops_dead_peers_bytes.py`.
