# A spent one-shot kept answers on TCP

**Found by.** A model, as an independent tester of release 0.4.0. Release 0.3.0 has it too.

**How it showed.** A connection that a JVM's virtual thread had dialled never received a byte by ring, though `nearwire ss` said `shm`.

**Cause.** The JVM waits for a connect with `EPOLLOUT | EPOLLONESHOT`, and leaves the fired registration in its set. A one-shot that was armed on TCP stays the
kernel's until it is armed again, and each such watch kept the incoming ring shut.

**Fix.** One that asks for room and no bytes, on a socket that has room, no longer does. [A wider rule was wrong](armed_one_shot_sees_hand_back_as_hang_up.md). Of the tester's 19 MiB of answers, 6 KiB now come over TCP.

**Test.** `tests/bugs/epoll/spent_one_shot_keeps_answers_on_tcp.py`.
