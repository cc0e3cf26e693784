# Making a reset last through a dump

CRIU saves a closed socket's unread bytes and no error, and restores it with a FIN of its own making (`libsoccr_restore`). So a cut-off answer reads as a whole one.
In release 0.5.0 each process noted its sockets' errors as it let go of its agent, and guessed for the rest. Five open bugs came from that. The note was lost
with a passed socket, an idle process made none before its second move, and `POLLERR` does not say whether a read would report anything.

## Where to keep the fact

With CRIU alone, nothing of ours runs between the dump and the restored program. So the fact must be a part of the socket that CRIU saves.

| Option | Verdict |
|---|---|
| Take the error and disconnect the socket | The first prototype. Every holder then fails, even one outside Nearwire. But unread bytes are dropped, `poll` loses `POLLIN`, and a departure that is called off has done the same harm. It also mistakes a reset behind both FINs for one that a read reports (reasoned) |
| Edit the images, so that the socket comes back established | CRIU alone has no step at which to do it |
| A lock on the socket, as for other marks | CRIU then needs `--file-locks`, and restores only one holder's |
| A value in `SO_SNDTIMEO` or `SO_PRIORITY` | Programs set the first before each request. The second needs a privilege that a restore in a user namespace may lack |
| `SO_NO_CHECK`, which only UDP reads | Chosen. CRIU 3.17.1 and 4.3 both save it, and it changes nothing else. It goes wherever the socket goes, through any number of moves |

The agent sets it at every departure, since a plain one may be followed by a dump too. The guest clears it when it gives the error, and when the kernel does.

The price is one `getsockopt` at each end of file, which we did not time. Asking only in a process that had once let go of its agent was the cause of a lost reset.
A process behind a seccomp filter of its own does not ask. A program that itself sets the option on a TCP socket would read one reset after both ends have shut down.
A holder outside Nearwire reads what CRIU alone would give it, unless the error is handed back to it.

## Whether a FIN came first

No read reports an error behind a FIN, and to take the error is the only direct way to learn which it is. `TCP_ZEROCOPY_RECEIVE` shows the FIN and takes nothing.
[An earlier try in the guest](bugs/urgent_byte_passes_for_fin_before_dump.md) failed on urgent bytes, and could not tell with a page or more unread. The agent maps a page of the socket,
which settles the second, and repeats the question with `SO_OOBINLINE` on, which settles the first. A BPF lookup cannot find a closed socket.

## A reset between the look and the dump

CRIU reads a socket's options before its state. So no watcher can be in time for every reset, however quick it is.

| Option | Verdict |
|---|---|
| Flag every open socket, and let the guest work out which were closed at the restore | At first we took that for the old guess again. It is now [the last resort](bugs/late_reset_in_unseen_dump_reads_as_eof.md) behind the others |
| Drop resets from the departure on | Chosen for a VM that leaves as a whole. It only begins the move's blackout early, and [the arrival draws lost resets again](bugs/lost_reset_hangs_reader.md). The table belongs to the worker's netlink socket, so none is left behind |
| The same for a backup, a pod or the host | Rejected. The programs that stay would lose resets for good from peers outside the fleet |
| Look again when CRIU is seen to trace the VM's process, or one with a TCP socket | Kept for those, for a plain departure, and for errors from the loopback or a timeout. It is a race, of a look every 4 ms against CRIU's start |

If the agent loses that race, a late reset of a half-closed connection [reads as a clean end](bugs/half_closed_reset_in_unseen_dump_reads_as_eof.md), as it does with CRIU and no Nearwire.
