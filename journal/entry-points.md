# Who executes a container's program

In 0.3.0 the OCI wrapper put `nearwire run --` before every command. That is one more exec than the engine asked for, made with fewer
rights than runc has, by a program that the container's profiles had never heard of. Seven of the testers' scripts came from it.

## The rule

The real runtime executes the program itself, with the library in `LD_PRELOAD`. The launcher is added only if the program needs the loader,
and is known to start just the same. Any doubt means no launcher, which costs a Go or static program its rings and nothing else.

To know that, the wrapper has to find the program before the container's mounts exist. `FileTree` lays the bind mounts over the root, and follows
links one name at a time with `O_PATH`, so that a link in the image cannot lead the wrapper to a file of the host's. For `exec` it starts from
`/proc/PID/root`. A mount's own destination may pass through links, as `/sbin/docker-init` does, so it is resolved in the same way.

## Options that lost

- **Never using the launcher** matches runc on every command, but takes the rings from every Go image.
- **Checking the profile for all of the guest's 90 calls** would repeat the trial, and its list of calls that may fail. The wrapper checks the
  30 that come before the trial, and the trial judges the rest. A test refuses each call that `strace` shows the launcher making, so that list cannot go stale unseen.
- **The library alone under a container's own AppArmor profile** makes glibc's linker print an error when the file is denied.
- **`openat2` with `RESOLVE_IN_ROOT`** cannot see mounts that have not been made yet.

## Costs

A Go or static entry point on a tmpfs or another mount that is not a bind stays on TCP. So does one that is started by a bare `runc exec` with
`--user`, `--cwd` or `--env`; engines pass a file instead. Access control lists are not read, so one that denies a user a file
that its mode allows would still give 126. `tests/containers/test_entry_points.py` compares 18 kinds of command with runc, as first and as later commands.
