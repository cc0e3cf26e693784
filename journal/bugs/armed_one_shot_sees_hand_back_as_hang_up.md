# An armed one-shot saw a hand-back as a hang-up

**Found by.** A model, as an independent tester of [another fix](spent_one_shot_keeps_answers_on_tcp.md), which caused it.

**How it showed.** A thread watched each connection with `EPOLLRDHUP | EPOLLONESHOT`, and another gave it to a command with bytes unread. The watcher got `EPOLLERR` on
about half of those healthy connections.

**Cause.** That fix opened the ring beside any one-shot of the kernel's that asked for no bytes. An armed one then reported the moment in which the hand-back disconnects the socket.

**Fix.** The ring opens only beside one that asks for room on a socket that has it. That one has fired, or does so at the next wait.

**Test.** `tests/bugs/hand_back/armed_one_shot_sees_hand_back_as_hang_up.py`.
