# A socket is reset only when its own connection stays silent

[Asking the peer's agent](asking-the-peers-agent.md) came later, and changes what is said here of next owners and of arrivals.
What is said of a death that no agent saw is replaced by [this entry](bugs/unseen_crash_spares_frozen_programs.md).

Release 0.3.0 reset, unasked, whatever had last been heard before a death. But a death's date is often a guess, the address
may have a next owner that no agent knows, and a process that exits cleanly leaves a kernel that is still delivering.
Fifteen of the testers' scripts came from that.

## The rule

A date only chooses whom to ask.

| At the address | Who is asked | Reset after |
|---|---|---|
| Nothing has answered since the death, and no next owner is announced | A sample, with pings | 0.1 s of silence, so 0.13 s after the death |
| Nothing answers, but a next owner is announced, or something has answered before | The same | 1.1 s of silence |
| Something answers | Each old socket, every 100 ms | Three questions of its own, and 1.1 s since the first doubt |

The question is an empty keepalive at `snd_una - 1`, with the numbers that [prove a pair](proving-a-pair.md). A living peer
acknowledges it, a closed socket does so while it drains, and a next owner answers with a reset. So it also does the work of
the old challenge. The stray SYN stays only for agents without BPF: a stateful firewall dropped it, and afterwards dropped a
living half-closed connection's packets.

A VM that is reported crashed can go on answering, and would now keep its connections for ever. So its own host resets the
sockets that its programs still hold. That replaces the set of "doomed" sockets at each partner, which a new worker forgot.
It is done for `--crashed`, and for an end of `--pid` that the agent saw as it happened. A pulse of 250 ms tells it whether it
has been standing still, because after that the namespace may hold the VM's next run. The pulse is left in memory for the next
worker, which takes an end as seen if it finds it within 2 s of that.

A container's end is marked as an exit in its record, in a field that 0.3.0 ignores. A socket that has its peer's FIN is then
left alone, since HAProxy drops unread bytes at `POLLERR`. It is looked at once a second, in case it is written to.

Every host now passes on a silent host's records, and not only its watchers, which may have restarted since.
At 50 hosts that takes a crash from 1,372 packets a host to 1,567. It also took the healing of a partition from 1,005 to 2,646, which
grows with the square of the fleet, so with over four silent hosts it is still left to the watchers.

A dead VM's kernel may deliver for long after the death. So the sockets that were there at the death must also answer for
themselves once a next owner is announced. A new worker does not know which they were, and only challenges them.

A question is not harmless: if it reaches the peer under another address, the answer is a reset that the socket believes. So it
is routed by the socket's source address, device, mark and user, and is sent only when the peer is in doubt.

## What was tried, or thought and dropped

- At first a VM that arrived had all its connections asked, to draw again a reset that was lost in its blackout. That
  [reset sound connections](bugs/arrival_resets_server_behind_dnat.md), and was taken out.
- Asking every socket took 2.0 to 2.3 s for 120,000 connections, against 1.5 to 1.6 s with a sample.
- Counting the 1.1 s from the next owner's announcement gave an error after 2.17 s.
- So did counting from the verdict on a dead host, where its VM had been restarted behind a firewall. The challenges that follow
  the announcement now begin the count.
- We took a keepalive to be free of the kernel's limit of one answer in 500 ms. Only one with a byte is, and that byte could enter
  the stream of a socket that is being rebuilt. So the first question waits until 30 ms after the death. Otherwise its answer would
  look like the dead VM's last words, and the second would get none.
- The sample was the sockets that had been silent longest, which are the old owner's. It now includes the one heard last.
- A `connect` has no numbers to ask with. Its age was taken at the most, which since Linux 6.5's linear repeats made new calls look
  old. It is now taken at the least.

## Costs

A crash's error comes 30 ms later, and up to 1.2 s after the death if the address's next owner drops stray packets.
A next owner that is paused for the whole of the asking can still lose its first connections.
If `--pid` ends while no agent watches and the VM's other programs go on answering, their connections are kept.

## Tests that changed

- `Fleet.WithNoNextOwnerWhatTheDeadVmSaidLastCountsForASecondOnly` is deleted. Its replacement had the simulation send the resets
  itself, so it could not fail. Scripts with real agents cover a dead VM that still answers, and
  [one of them was open](bugs/crash_while_agent_is_stopped_resets_nothing.md).
- `Sweeps.SocketsThatADeadVmStillAnswersOnAreResetUnlessANextOwnerIsAnnounced` tested that set, and three new tests replace it.
- `Sweeps.ASocketThatOneListingMissesIsFoundByTheNext` had a living peer condemned by a date alone. Its peer is now deaf.
- Two tests of the CNI plugin left the link up after DEL and GC, so the server went on answering and now keeps its connection.
  They delete the link, as the rest of the chain does.
- The simulation's question is a keepalive, which a stranger answers with a reset. The referee's excuses are the same.
- `Fleet.AnArrivalLearnsOfAResetThatItMissed` went with the arrival's asking, and `lost_reset_hangs_reader.py` is open again.
