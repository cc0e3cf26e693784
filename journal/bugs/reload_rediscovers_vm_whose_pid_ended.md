# A reload discovered a VM whose process had ended

A model found it, as an independent tester.

**How it showed.** A VM's `--pid` ended, and its next run started elsewhere. A reload registered the old namespace again, which took the address and hid the living VM's crash.

**Cause.** Discovery was told only of removals by command.

**Fix.** It is told of a process's end too, and so leaves the namespace alone while another VM has its address.

**Test.** `tests/bugs/agent/reload_rediscovers_vm_whose_pid_ended.py`
