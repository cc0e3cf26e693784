# A send that is cut short has no time stamp

**Found by.** A model, while writing the manual of an earlier release. Another wrote the script.

**How it showed.** A send asked for a stamp while its socket had unread ring bytes. Its timeout ended it, and no stamp came.

**Cause.** Such a send goes in steps, and asks for the stamp with its last byte.

**Before the recall.** There was no fix. A step cannot know that it will be the last, and a send of no bytes is not stamped. Handing the
unread bytes back first would allow one call, but would make the send fail while the agent is away.

**Fix.** [The recall](../recall.md). Such a send is one call of the kernel's, whatever the socket has unread.

**Test.** `tests/bugs/sockets/send_cut_short_has_no_stamp.py`.
