# `advise` takes a CronJob's pod for a Deployment's if the minute in its name has no 0, 1 or 3. It moves the pod, and patches a Deployment that does not exist

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** docs/advice.md: "A pod stays where it is unless it belongs to a Deployment or a StatefulSet".

**How it shows.** `shop/report-29992455-x7k2p` is moved, and `--kubernetes` writes `kind: Deployment` for it.

**Cause.** `of_deployment` in src/traffic/services.cpp:12 matches eight digits as a hash.

**Runs.** The bug showed in each of the tester's runs. Control (29992450): no move and no patch.

**Fix.** Eight digits that begin with a 2 count as a CronJob's minute. Kubernetes spells a Deployment's hash with the characters `456789bcdf` alone.

**Test.** `tests/bugs/monitoring/advise_takes_cron_job_for_deployment.py`
