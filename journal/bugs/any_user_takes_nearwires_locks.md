# Any user could take Nearwire's locks

A model found it, as an independent tester.

**How it showed.** While the user nobody held `flock` on the list of containers, no container started and no container's end was reported. A lock on the state folder kept the agent from starting.

**Cause.** The locks are on folders, and whoever may read a folder may lock it.

**Fix.** Only root may read a folder that serves as a lock. That covers the state folder, its list of containers, the store, the other builds' folder and a lab's folder. The backstop locks a folder of its own in place of the BPF file system. The locks stay on the folders so that release 0.4.0 is still kept out. A descriptor that a user opened under that release keeps its power until it is closed.

**Test.** `tests/bugs/isolation/any_user_takes_nearwires_locks.py`
