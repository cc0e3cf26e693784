# A parent's other calls met its idle child's hand-back

**Found by.** A model, which read it in the code.

**How it showed.** A parent was held up just before a system call while its idle child executed a command. `shutdown` gave `ENOTCONN` and sent no FIN, `TCP_INFO` showed a closed socket,
a peek left a false error, and an epoll wait reported a hang-up.

**Cause.** It is that of [the parent's write](parents_write_lands_in_childs_hand_back.md).

**Fix.** That bug's fix covers these calls. This script came later, and all four of its cases fail on the commit before that fix.

**Test.** `tests/bugs/hand_back/parents_call_lands_in_childs_hand_back.py`
