# `NEARWIRE_ENABLED` does not register a pod

A model found it, as an independent tester.

**How it shows.** With `containers.by_default` false, a pod whose container sets `NEARWIRE_ENABLED=true` stays on TCP. The manual said that the variable does the same as the annotation.

**Cause.** A pod is registered as its sandbox starts, and the sandbox has none of the containers' variables.

**Why it stays.** Only then has none of the pod's code run, so only then can its addresses be trusted. A later registration would let an earlier container claim another pod's. The manual now says to use the annotation.
