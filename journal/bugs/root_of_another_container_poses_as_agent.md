# Another container's root posed as an absent agent

**Found by.** A model, by reading release 0.4.0's trust model.

**How it showed.** While the agent was away, a root process with no `CAP_SYS_ADMIN` listened at its address. A server in another PID namespace sent it a connection and its unread bytes, for a hand-back.
Any sidecar of a pod could do that.

**Cause.** A guest took every listener that was root for its agent.

**Fix.** A listener outside the guest's PID namespace must now always answer the challenge with the guest's own process id, which only an administrator of that namespace can.
A hand-back waited for an answer already. A session with root begins at once, but takes no message before the proof. To wait there would leave an idle process a socket that CRIU cannot dump.

**What remains.** Such a listener still gets the mailbox and the offers, which name connections and count their bytes. Root inside the program's own PID namespace is still believed, and can as a rule trace it anyway.

**Test.** `tests/bugs/isolation/root_of_another_container_poses_as_agent.py`
