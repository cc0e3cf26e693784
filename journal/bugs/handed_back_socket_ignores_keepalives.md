# A handed-back socket ignored keepalives

**Found by.** A model tester, before release 0.5.0. No release had it.

**How it showed.** A client with keepalives shut down for writing, and the server passed its socket on. The server's route had `quickack 1`. The client got `ETIMEDOUT`, where TCP gives it the answer.

**Cause.** To have a restored FIN acknowledged at once, the agent moves the window's start back, and that acknowledgement moves it forward again. On such a route it had gone already. A keepalive then lay inside the window, and the kernel does not answer those.

**Fix.** The agent restores the window itself afterwards.

**Test.** `tests/bugs/hand_back/handed_back_socket_ignores_keepalives.py`
