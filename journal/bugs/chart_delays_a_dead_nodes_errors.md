# The chart delayed a dead node's errors by a minute

**Found by.** A model that read the chart beside the brief.

**How it showed.** The chart set `fleet.partition_ms` to `"patient"`, so the partners of a dead node waited a minute. The brief promises an error within 2 s.

**Cause.** We had [chosen patience](../patience.md) for Kubernetes, whose networks blip.

**Fix.** The chart leaves the agent's default alone. Its notes say when to choose `"patient"`, and the changelog has the step. The price is that an outage of 1.4 s resets connections there too.

**Test.** `test_the_charts_agents_are_patient_only_if_told_so`, which replaces a test of the old default.
