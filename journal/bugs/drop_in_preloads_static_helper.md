# The drop-in preloaded a static helper

A tester, a model, found it by reading the drop-in. A static launcher in `ExecStartPost` started a server in a chroot, whose clients read the linker's complaint.

**Cause.** [The check for static launchers](drop_in_preloads_static_launcher.md) looked only at `ExecStart`. Every later command gets the same variables.

**Fix.** It looks at each command that runs after the variables are written. systemd cannot give one command other variables, so one static helper
keeps the whole service on TCP until it is put behind `nearwire run --`. The system's log names it.

**Test.** `tests/bugs/services/drop_in_preloads_static_helper.py`.
