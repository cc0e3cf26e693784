# A reset dropped bytes that had already arrived in a ring

**Found by.** Two models, as testers of the stream and of the record.

**How it showed.** A server waited until `SIOCOUTQ` was 0 and closed. Its client then sent a heartbeat, and read 45,000 of 100,000 bytes and a clean end. A late `SO_LINGER`, a shutdown on an unread byte,
a close on an unread request in a server that had once run a command, and a kill in the middle of a recall all lost bytes too, with an error.

**Cause.** A recall counted as done once the writer's kernel had the bytes, and the reader then freed them. A reset throws away what that kernel has yet to send.

**Fix.** [The reader keeps them until its own kernel has them](../keeping-recalled-bytes.md), and reads the rest in place once its socket has closed. A command or a child gets them through the refill.

**Options that failed.** The close used to foresee its reset and skip the recall. It could not foresee the heartbeat, and it gave up whenever the socket might have a second holder.

**Test.** `tests/bugs/sockets/reset_drops_recalled_bytes.py`, and `FREE_BEFORE_ARRIVAL` in `tests/model/recall.pml`.
