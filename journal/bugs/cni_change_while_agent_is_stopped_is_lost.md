# A CNI change while the agent was stopped was lost

A model found it, as an independent tester.

**How it showed.** A second network was never registered, and a deleted one kept the next container out. Partners then got no error.

**Cause.** A new worker skipped each enrolment whose VM it already had.

**Fix.** It compares them. An address is gained if the files and the namespace both have it, and ends if neither has. So files that are
missing or old change nothing, and nor does a link that is away for a reload. A queue of missed commands was considered, but a late DEL
would reset the connections of a later ADD.

**Test.** `tests/bugs/containers/cni_change_while_agent_is_stopped_is_lost.py`
