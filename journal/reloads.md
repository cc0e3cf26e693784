# Reloads

In 0.3.0 the running release judged the next one's configuration, and ended before that one had been proved. The
supervisor, which outlives every upgrade, judged it again with its own table of keys. Five of the testers' scripts came from that.

## The rule

Nothing that works is ended until the program on disk has passed a check.

1. The worker runs `nearwire agent --check` from the disk. That reads the settings and the fleet's key, looks up the names
   at which the agent listens, and prints them with the versions of its shared layout and messages.
2. On any failure the worker goes on, and the command gets the error.
3. Otherwise the worker adds both its own configuration and the new one to the supervisor's copy of its records, and
   ends by itself. Any release's supervisor answers that with a new worker. The channels stay open only if the versions are equal.
4. Only the very next worker tries the new configuration. Any later one takes the one that has worked, key included.

A program that has no `--check` is of an earlier release. The worker then checks the file itself, and seals everything.

Defaults change between releases, as that of `probe_seconds` then did. So the command takes a difference in the settings
for a failure only if a worker has failed too, and reloads a second time after a worker that made no check.

## Options that lost

- **Each worker reads the file as it starts.** That needs no record, but a crash would take up an edit that nobody had
  asked for, and a worker could not start while DNS was down.
- **A supervisor that reads no settings at all.** A worker of an earlier release takes its settings from the supervisor, so
  the supervisor still reads the file for such a one. Its failure no longer stops a reload.

## Costs and what is left

A reload starts one more process, while the old worker still serves. The supervisor's memory now holds the fleet's key; no file gets it.
A worker that dies is followed by [its own program](bugs/worker_dies_between_downgrade_and_reload.md), whatever is on disk.
