# A hand-back that failed reset the connection for every holder

**Found by.** A model, which compared the manual's table with the rule that a failed hand-back leaves the connection alone.

**How it showed.** With the agent frozen and ring bytes unread, setting `SO_RCVLOWAT` or passing the socket with `sendmmsg` cost the connection.
So did a forked child that entered a sandbox, and its parent then read an end of file in place of its bytes.

**Cause.** Only `exec` and `sendmsg` had a way out, the wrapper. Every other caller disconnected the kernel's socket.

**Fix.** A call that needs the hand-back and may fail gives `ENOBUFS`: an option, urgent data, passing with no wrapper, or any use by a `vfork`
child. A process that is about to do without its guest, and shares the socket, gets an unconnected socket at its own descriptors.

**What is left.** The connection is still reset if that process is the only holder, since its peer must hear of the loss. It is also reset if the
process has the socket in an epoll set. The set would go on watching the real socket, so a wait there could hang.

**Test.** `tests/bugs/hand_back/failed_hand_back_resets_every_holder.py`.
