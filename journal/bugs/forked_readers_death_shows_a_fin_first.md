# A forked reader's death shows a FIN just before its reset

**Found by.** A loop of `differential.sequences`, in one of 12 runs of 4406c496. It had passed 33 runs of 22d8ae56.

**How it showed.** A server has an idle child. Each end has bytes unread in its ring, and the server is killed. The client's `poll` gave 8197 once, which is a FIN alone, and then the kernel's 8221. The sequence ended there, so we do not know what a read would have given.

    server stand_by, client send by sendmsg 14, server send by sendfile 375597, server die

**Cause.** Not traced. A reader that has forked may have an heir, so its FIN counts as a death only once its kernel has [answered the recalled bytes](../endings.md). We suspect that `poll` shows the FIN meanwhile.

**Open.** Nothing has been tried, and there is no dependable script. It can fail CI by chance.
