# `doctor` passes although pings are blocked

A model found it in 0.4.0, as an independent tester.

**How it shows.** `doctor` passes on a host whose firewall drops pings. A freeze of that host's agent can then be taken for its death.

**Cause, as read.** The agents' own datagrams count as answers in the check of the fleet.

**Fix.** `doctor` pings each other host itself, from the agent's address, and fails if one stays silent for 4 s.

**Test.** `tests/bugs/monitoring/doctor_passes_with_pings_blocked.py`
