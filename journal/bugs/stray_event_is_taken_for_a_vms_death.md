# Another descriptor's event was taken for a VM's death

The soak found it on [its first runs with 110 VMs a host](../soaking-a-dense-host.md). Release 0.4.0 has the same code.

**How it showed.** Once in 1,342 migrations, the new host logged `vm_process_ended` 0.2 s after a VM's arrival, and its connections were reset. The process was alive, and was registered again a second later.

**Cause.** Asio keeps a pool of records for its descriptors. If one is closed while its event is queued, the next descriptor gets that record, and its wait ends. A reader would find nothing and wait again,
but the wait for a pidfd read nothing. We inferred this from the log, and then reproduced it in a test.

**Fix.** Such a wait polls the pidfd before it believes it. So does the wait for a departed VM's last processes, which had the same fault and has no test of its own. The agent's other waits read or look again anyway.

**Test.** `Crowd.AnotherDescriptorsEventIsNotTakenForAVmsDeath` in `tests/agent/crowd_test.cpp`.
