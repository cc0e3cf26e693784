# A container's end was unreported after the state folder was restored

A model found it, as an independent tester.

**How it showed.** The folder was emptied or put back from a backup under a running agent. A container was then killed, and its partner's
read never ended.

**Cause.** The runtime found no enrolment, and so told the agent nothing.

**Fix.** The agent keeps a copy of each VM's enrolments in its records. A runtime or plugin that lacks the file recalls them, and goes on as
usual.

**Test.** `tests/bugs/containers/container_crash_unreported_after_state_folder_is_restored.py`
