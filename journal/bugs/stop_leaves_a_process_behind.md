# A stop of the agent left a process behind, and could hang

**Found by.** A model, when the script of [another bug](drop_in_makes_an_early_unit_a_cycle.md) timed out once.

**How it showed.** Under systemd in a container with cgroup v1, `systemctl stop nearwire` hung in 3 of 8 loops of up to two minutes. The unit stood in `final-sigkill`, with no process left.

**Cause.** The process that closes the worker's descriptors outlived the supervisor by some milliseconds, so systemd killed it and waited for the cgroup to empty.
It then missed that end. We infer the reason: cgroup v1 gives a container no notice of an empty group.

**Fix.** When systemd stops it, the supervisor adopts that process and waits for it, for up to 5 s. It does not adopt at other times, so its only child is still the worker.

**Cost.** None, since systemd waited for that process too. A supervisor that is killed still leaves its processes to systemd.

**Test.** `tests/bugs/services/stop_leaves_a_process_behind.py`

The script's first form stopped the agent ten times, and passed without the fix in 11 runs of 12. It now holds that process up for a second.
