# A container whose VM has another name escapes its switch

**How it showed.** With `tcp.vms = ["db"]`, a container called `db` used rings if its VM had become `db-2` because the name was taken, or if it had joined another container's network. Nothing was said.

**Fix.** Each enrolment keeps the name that it asked for, and switches match those too. `status` marks a switch that matches no VM.

Commands such as `vm remove` do not take an alias. They may be repeated, and a second `vm remove db` would then remove `db-2`.

**Test.** `tests/bugs/containers/numbered_name_escapes_its_switch.py`.
