# A paused VM with a bridge read a reset for its end of file

A model found it, as an independent tester of [the change that spares a look at the carrier](../the-lock-on-links.md). Release 0.3.0 resets every such [paused reader](exit_in_readers_pause_loses_tail.md).

**Cause.** That change took any packet that a link had counted to show a carrier. A bridge goes on counting them for a while after its last port has lost its own.

**Fix.** The count stands for the carrier only in a VM that has sent by one link alone.

**Test.** `tests/bugs/networks/bridged_vm_in_pause_reads_reset.py`
