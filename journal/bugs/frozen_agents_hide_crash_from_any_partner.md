# Frozen agents hide a crash from every kind of partner

A model wrote this script for [the witness](../the-witness.md). It is fixed.

**Cause.** Only the partner's agent could reset a connection, and only on the word of the dead VM's agent. A partner on a machine without Nearwire got no error at all.

**Test.** `tests/bugs/crashes/frozen_agents_hide_crash_from_any_partner.py` has a partner for each path that a reset can take, and checks that the watch follows a migration and a reload.
