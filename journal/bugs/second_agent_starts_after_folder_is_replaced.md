# A second agent started in a replaced state folder

A model found it, as an independent tester.

**How it showed.** A running agent's folder was put back from a backup. A second agent started there and took the socket, so `drain` succeeded while the rings went on.

**Cause.** The first agent's lock lay on the old folder.

**Fix.** A new agent also refuses to start if another answers at the socket. It still starts in the second or two before the first has made its socket again.

**Test.** `tests/bugs/agent/second_agent_starts_after_folder_is_replaced.py`
