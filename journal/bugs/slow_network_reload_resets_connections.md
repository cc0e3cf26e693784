# A slow podman network reload reset connections

A model found it by reading. It is what remained of [an earlier bug](cni_network_reload_resets_connections.md).

**How it showed.** With 3 s between the reload's DEL and its ADD, the running container's partner was reset.

**Cause.** DEL of a running container began a wait of 1.4 s.

**Fix.** The container's life is no sign, since `podman network disconnect` and GC take a running container's link for good. Nor do the two kinds of DEL differ
in their variables. But podman calls the plugin itself, so the plugin reads its caller's command line. In a reload it only marks the attachment, and leaves a
process that waits for podman's end. If no ADD has taken the mark off by then, that process does the DEL. The agent hears nothing of a reload, and the connections stay on their rings.

**Cost.** A DEL and an ADD by any other program than podman reset connections, however quick they are, as in 0.3.0.

**Test.** `tests/bugs/containers/slow_network_reload_resets_connections.py`, and `test_a_reload_that_never_gives_the_link_back_fails_the_partner_once_it_ends`
in `tests/packaging/test_cni.py`.
