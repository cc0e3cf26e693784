# `--set` misread a value in the file's form

A model found it, as an independent tester of release 0.3.0. `--set 'tcp.vms=["db"]'` was accepted, and db used shared
memory.

**Cause.** Brackets and quotes were taken as part of the name.

**Fix.** A value that begins with a quote or a bracket is read as TOML, unless it is an IPv6 address.

**Test.** `tests/bugs/agent/set_list_in_toml_form_is_misread.py` shows it.
