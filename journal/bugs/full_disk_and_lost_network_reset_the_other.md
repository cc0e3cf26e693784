# On a full disk, leaving one network reset a container's connections on another

A model that was testing [an earlier fix](full_state_folder_keeps_containers_out.md) found it. That fix had caused it, and no release had it.

**How it showed.** A container joined a second network while the state folder's disk was full, and then left its first. Its connection on the
second network was reset, and the agent no longer knew the container.

**Cause.** The agent was told of the second network, but only the first had a file. The agent's copy is asked for only if the holder's own file is
missing. So `Enrolments::withdraw` took the first network for the last, and ended the whole VM.

**Fix.** `Enrolments::store` passes over a full disk only if the namespace has no file at all. Otherwise the write fails as it used to.

**Cost.** A network that such a container joins while the disk is full stays on TCP.

**Test.** `tests/bugs/containers/full_disk_and_lost_network_reset_the_other.py`
