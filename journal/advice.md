# Which moves pay

## The problem

Given [a view of the traffic](sampling-traffic.md), find the placement that saves most, within a number of moves, the hosts' cores, memory and count of VMs, pins, tenants and the spread of replicas.
The bars were the results published in [bytedance/Service-Affinity-Scheduling](https://github.com/bytedance/Service-Affinity-Scheduling), and a minute for 110,000 VMs.

## One model for two kinds of routing

If callers choose a local replica and replicas stay evenly loaded, the part of two services' traffic that can stay on a host is the smaller of their shares of VMs there. That is the repository's measure.
If each VM keeps calling the same VMs, the same formula holds with groups of one, and the problem is a graph's partition. So there is one search. Each pair is weighed by its messages, since [the forecast](forecast.md) that once weighed it was false.

## Why no library

We weighed these and ran none. METIS and KaHIP partition a graph afresh, with no limit on moves, no pins and no such minimum. Scotch can repartition with fixed vertices, but has one kind of load and no replicas.
A MIP solver would need a variable for each service on each host, 54 million in the largest cluster; the repository splits the problem by heuristics before it calls Gurobi. Annealing takes every limit as a test on a move, and is 400 lines.

## The search

A step moves a VM to a partner's host. If it does not fit, up to four VMs that add least there are evicted, and the whole step is kept or undone. A move has a price, which rises while the allowed moves are nearly used up.

| Change | Why | Effect |
|---|---|---|
| A temperature for each VM, by the square root of its stake | Stakes differ a millionfold | It was there from the start. With the power 0.8, M1 gave 54.57% and not 54.66% |
| Starting at a heat of 1, and not 0.3 | | M1 from 54.66% to 55.07% |
| Keeping the best placement met | The walk ends anywhere among equals. It moved two VMs to a third's host, where moving the third was enough, and missed the optimum in one of 12 small cases | All 12 equal a search of every placement |
| Taking the best moves first | Random steps seldom meet the best 1,000 of 660,000 pairs | With 1,000 moves among 110,000 VMs, from 3.1% local to 4.9% |
| Steps in proportion to the moves allowed | Ten times the steps then gave the same 4.9% | The default of 20 moves costs little more than reading the file |

## Against the published placements

The four clusters were converted outside the project, with their capacities and compatible machines and no limit on moves or spread, as in the repository. A separate script scored both sides by the repository's formula, and found no host over its capacity and no VM on an incompatible one.

| Cluster | Hosts | VMs | Local as deployed | Published | Ours | Moves | CPU time, once on a busy machine |
|---|---|---|---|---|---|---|---|
| M1 | 977 | 25,640 | 3.3% | 53.2% | 54.9% | 1,199 | 12 s |
| M2 | 5,284 | 152,833 | 5.8% | 46.7% | 75.9% | 94,296 | 41 s |
| M3 | 96 | 3,485 | 7.0% | 85.0% | 87.0% | 1,801 | 5 s |
| M4 | 4,364 | 113,254 | 3.6% | | 75.8% | 56,553 | 52 s |

The data is ByteDance's, under the Apache 2.0 licence. Their results are the best in the repository's `output` folder, which has none for M4. Its README's example allows its solver 60 s, and longer runs may do better.
The heat was chosen on M1, so only the others are untuned.

## Limits

- With no limit on moves, a gathered cell may end on a host that had few of its VMs, which takes more moves than it need.
- Where hosts are full, an exchange overfills one of them for a moment. The list says which moves do.
- [The patches for Kubernetes](kubernetes-patches.md) have an entry of their own.

## Reference: rules for the advice

These are the present rules in full. The manual has the common cases.

These limits hold unless a file of rules changes them. A host that is past one already is not made worse.

- A host gets at most 110 VMs, which use at most 80% of its cores and memory, as measured in the sample.
- A host gets at most half of a service's replicas.
- A VM goes only to a host that has a VM of its tenant, or has none at all.
- A pod stays where it is unless it belongs to a Deployment or a StatefulSet. So does a VM that came during the sample.

```toml
# For --rules FILE. A later rule overrides an earlier one.
[[hosts]]
name = "small-*"           # leave this out for all hosts
cores = 14
memory = "56GiB"
vms = 60

[[vms]]
service = "shop/db"        # or name or tenant. Each takes a pattern or a list of them
pinned = true

[[vms]]
name = ["api1", "api2", "api3"]
replicas_of = "api"        # names their service
most_on_host = 1
hosts = "rack7-*"          # where they may move to
cores = 2                  # what each needs, in place of what it used
memory = "4GiB"
```

`advise` refuses a rule that matches nothing, unless a host did not answer. `traffic` only warns of it.
