# A restored server's command skipped unread bytes

**Found by.** A model that moved real containers with podman.

**How it showed.** A server was restored with bytes unread in a ring, and started `cat` on that socket by `vfork`. `cat` read only the later bytes,
and then a clean end of file. `nearwire ss` also called a restored connection "opening, half closed or closing".

**Cause.** A `vfork` child, a passed descriptor and the agent's report each find a socket by its cookie, and a restore changes every cookie.

**Fix.** [One socket bears witness](../surviving-a-restore.md#sockets) that the cookies still stand.

**Test.** `tests/bugs/migration/restored_servers_command_skips_unread_bytes.py`
