# A DEL in a departure gives no error

A model found it, as an independent tester, with three other ways for a DEL or GC to leave a partner blocked.

| Case | State |
|---|---|
| GC after the state folder was emptied | Fixed: the plugin also asks the agent for the network's attachments. `test_gc_needs_no_files` in `tests/packaging/test_cni.py` shows it |
| DEL of one of two networks while the container is departed | Fixed, and the script's case |
| DEL while the container is departed and no agent runs | Open |
| DEL within 1.5 s of the state folder's loss, before the agent has its socket again | Open |

**Cause.** An address dies by the end of its VM, whose other addresses go on as a next run. A departed VM cannot have one, since its next host expects this run. In the last two cases the
plugin reaches no agent, and a missing file does not prove a DEL.

**Fix.** The plugin names the addresses that a DEL takes. Each counts as missing, like a departed VM whose process has ended, so its connections are kept only while it answers.

**Why the last two stay.** The agent could end each address that it finds gone from the namespace. But a departed VM's links may be gone because it is moving, and a sandbox such as gVisor takes the addresses
out of its namespace. That would trade a missing error for resets of healthy connections.

**What users can do.** Disconnect a container before its departure or after its arrival. Programs that set a keepalive get their error from that.

**Test.** `tests/bugs/migration/del_in_a_departure_gives_no_error.py`.
