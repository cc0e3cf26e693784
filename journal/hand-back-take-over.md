# A hand-back that outlives its agent

**This design has been replaced** by [the recall](recall.md).

The times here are superseded: a guest now gives up after 5 s, and [marks the socket](hand-back-surroundings.md) so that no agent revives it.

## The problem

For a moment in each [hand-back](hand-back.md) the socket is disconnected, and only the agent's memory has its queues. A kill just
then reset the connection: 3 times in 100 kills in `tests/chaos/soak_hands.py`. A reload ends the worker as abruptly. With kills
aimed at hand-backs, the test in `tests/programs/test_hand_back.py` gets a reset from the old code.

## Options

Only the last was built. The others fell to argument.

| Option | Verdict |
|---|---|
| Rebuild in a child process that survives the worker | Moves the problem: that child can be killed, and systemd kills the whole cgroup |
| Keep the image in the guest's memfd, and have the guest ask again | Travels with the VM. But the guest could write the image, and have root bind and connect its socket as it likes. And it goes with a child that is killed while it waits |
| Have the supervisor hold the socket and the image | Does not cover the supervisor |
| **A note in the state folder; the successor takes the socket from any holder, with `pidfd_getfd`** | Needs nothing from the guest, which only watches the socket's stamp |

## What is done

The note has four stages, and is replaced whole before each step that cannot be undone.

| Stage | The successor |
|---|---|
| Announced | Drops the request. Its guest may have died just then, and another holder have read the bytes |
| Begun | Puts the socket's options back, and looks at it again |
| Imaged | Disconnects the socket, whatever it holds, and rebuilds it |
| Rebuilt | Only lifts the guard. The socket may have acknowledged bytes that the image lacks |

- **Looking had to stop being destructive.** The receive queue is now peeked. Before an urgent mark it must be read, since Linux 5.14
  has no `SO_PEEK_OFF` for TCP; those bytes are saved first, and a second look tells by sequence number whether the read happened.
  `SO_ERROR` clears what it reads, so the image is saved with a guess first. A closed socket's FIN is found by a peek at its empty
  send queue with `TCP_INQ`, which leaves the error alone.
- **The guard is two tables.** One is owned by the netlink socket, so a reload of the VM's firewall cannot remove it. The other outlives
  the agent. The `persist` flag would give both in one, on kernels far newer than 5.14. The second table's rules compare the time, so
  with no successor they stop dropping after 110 s. A successor that comes later, or finds the table gone, resets the connection; the
  guest gives up at 120 s, so nothing is revived behind its back.
- **The stamp names the attempt.** With a plain count, an old host's successor could take the work of the VM's new host for its own.
- **The successor works on the VM's own hand-back threads,** so a VM that makes a rebuild stick cannot hold up the agent's start.

## What it costs

Medians of 41 requests 100 ms apart, from `sockets_measure`, one run each in turn on a busy 32-core machine:

| | 100 B | 256 KiB | 4 MiB |
|---|---|---|---|
| Before | 3.3 ms | 3.5 ms | 6.6 ms |
| With notes | 4.3 ms | 4.7 ms | 18.7 ms |

The bytes are written to the state folder twice. A ring holds 1 MiB unless the program asks for more.

## How it is checked

`tests/sockets/take_over_test.cpp` traces an agent and kills it before each call that changes anything, in three states of the socket,
and kills the first successor at a random step. At 84bef20, two soaks of 240 s made 191 attempts to kill a worker inside a hand-back,
beside 574 migrations, with no breach in 11 GB. An attempt gives up after 3 s without a hand-back, and misses were not counted.

## What went wrong

- **A failed nftables batch leaves one error for each message.** The next request on that socket took a stale one for its answer, so
  the guard could not be lifted and the peer was never reset.
- **A rebuild hid a crash.** It restarts the clocks by which a [crash verdict](crash-detection.md) spares sockets that have heard from
  their peer since. A hand-back 1.2 s after a host's crash put the error at 2.36 s. One that had waited for a restarting agent was never
  reset. The clocks cannot be set, but a socket with no segment counted since its handshake can only be a rebuilt one. Once its probe has
  gone unanswered for 200 ms it counts as silent for ever, and the same error came at 1.47 s.
- **An urgent byte hid the rebuild.** It is given back in a made-up segment, which is counted. One data segment is now allowed for, unless
  a SYN has been acknowledged: a client whose peer sent its bytes and its FIN together has the same counts. A missing round-trip time was
  tried as the sign first, and failed in `FIN_WAIT2`, where the socket is given a made-up acknowledgement.
- **A sweep does not list a socket while it is disconnected.** News of a peer, and a ruling that becomes final, now get a second look.
- **A full state folder reset the connection,** and kept the part of the note that had fitted. The note only matters if the agent dies,
  so the hand-back now removes it and goes on.

## Left as it is

From reading the code, and not seen: a rebuilt socket whose probe is lost, and which has had exactly one data segment from its peer, looks
like one with an urgent byte. It is reset if that peer is presumed lost and no other connection has heard from it.
