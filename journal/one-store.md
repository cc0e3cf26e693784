# One store for live state

Release 0.4.0 wrote all its records at each change, to three places: the state folder, the supervisor, and a spare folder. The fleet's files and the
notes of hand-backs had two places each. A successor chose by time stamps, and guessed at backups from the files' times. Two faults stayed open
for that, and a `vm add` took longer with each VM.

Now the state is in one folder under `/run/nearwire/live`. A change appends its own row to `records` before the command is answered, so nothing waits for
a writer. The state folder has a link to it.

## Where to put it

| Option | What became of it |
|---|---|
| A tmpfs that the agent mounts | Not built. In a private mount namespace, which a pod, a container and `ip netns exec` all have, it would vanish with the agent, and silently |
| In the state folder, where that is in memory | Not built. Emptying that folder or putting a copy back would again change what the agent believes |
| Descriptors that the supervisor or systemd keeps | Not built. A pod has no keeper that outlives it |
| **A folder under `/run/nearwire`, named for the boot, the host and the state folder** | Chosen. The chart mounts that already. The price is that `/run` must not stall |

A new supervisor empties the store if the link has gone, so an empty state folder still means a fresh start.

## What we got wrong

The first version had no second place for anything. A tester who had not written it broke it in seven ways within ten minutes, each of which 0.4.0 survived.

| Fault | Fix |
|---|---|
| With `/run` full, a hand-back went on with no note, and a killed worker lost its bytes. We had seen this and thought it too rare | The supervisor's own tmpfs is back, for notes that find no room. It is the one spare folder left |
| With `/run` full, the log's 256 KiB ran out after 461 migrations of one VM | The log is compacted into a twin that has its room already, and the two change names |
| An agent in a container with only its state folder as a volume forgot everything when it was killed. So did one that was given that folder by another path. A test of ours said so, and we had changed the test | The records are exported to `state.json` in the background, within a twentieth of a core. It is read only if it is newer than the store's last opening, which no copy of this store's export is |
| 0.4.0's pulse was imported only at a reload, for fear of backups. A VM that died during an upgrade by restart was then never reported | It is always imported |
| Going back to 0.4.0 lost the note of a hand-back that was held up | A worker that ends with notes links them into the state folder. A link that was always there broke two scripts that block that name |

So the export does rewrite all records, but a burst of changes shares one. A command waits for it [only if the state folder is on another mount](bugs/killed_agent_forgets_its_last_change.md). The totals are still in the supervisor's memfd with
a copy in the store, since a mapped file on a full `/run` would raise `SIGBUS`.

One loss remains. If all of `/run/nearwire` is deleted and the worker dies in the 1.5 s before it has written the store again, the agent forgets its VMs.
