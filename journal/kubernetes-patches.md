# Patches that do no harm

## The problem

Release 0.5.0 gave every workload that had a local partner a preferred pod affinity for it. Its patches had been parsed and never applied. A tester, a model, then applied them under Kubernetes 1.34's scheduler.

- Two or three of a database's three replicas shared a node in 14 of 18 rollouts, in spite of `most_on_host = 1`.
- Pinned workloads were patched too, so `--moves 2` replaced 13 of 13 pods.
- A workload's own preferred pod affinities vanished.

## What the scheduler made of each option

Each rollout had the real API server, controllers and scheduler of Kubernetes 1.34, and eight empty nodes that were only objects. Six web servers call four carts, which call three replicas of a database.
"Local" is the share of calls that evenly loaded replicas could keep on a node. It was 0.17 to 0.54 before the patches.

| Patch | Rollouts | Local | Most of the database on one node |
|---|---|---|---|
| Pod affinity and a spread constraint on the web servers and carts. The database has no patch, and is restarted later | 6 | 0.83 to 0.88 | 1 |
| The same, with nine web servers and one cart | 5 | 0.67 | **3, each time** |
| A preference for each advised node, weighted by its pods, and a constraint at the largest count | 8 | 0.58 to 0.79 | 1 |
| **Equal preferences, and a constraint at the even share** | 8 | 0.67 to 0.83 | 1 |

- **A pod affinity works both ways.** The scheduler also scores the terms of the pods that already run. So a patch on one workload gathers its partner at that one's next restart, and the partner has no constraint if it is pinned. Our first trial did not show this, since the carts were spread as widely as the database.
- **Wrong guess: weights would reproduce the advised counts.** The scheduler fills the heaviest node to the limit and then the next. Counts of 3, 2 and 1 became 3, 3 and 0, and two partners did not always drop the same node.
- A preference for nodes touches no other workload, and that is why we chose it. It costs a little locality, and it does not follow a partner that moves.

The constraint is `DoNotSchedule`, since a soft one is only another score. It has `matchLabelKeys` so that a Deployment's old pods do not count, and it honours taints so that a control plane's nodes do not count as empty.
Its price is that a workload which grows past its share of every node with room leaves pods pending while some node is full. The manual says so.

## A workload's own lists

Every list of affinities is atomic, so a strategic merge patch replaces it. A JSON patch can append, but only to a list that exists. So no patch is safe unless it knows the workload.

| Option | Verdict |
|---|---|
| Warn | The loss stays |
| Use a list that few workloads have | The loss is only rarer. Preferences for spot nodes are common |
| Run `kubectl` | The traffic may come from a file of another cluster than the current context's |
| **Read the objects from a file, and patch no workload without it** | Chosen |

The file also ends three guesses: the pods' labels, the Services' names, and whether a Service is headless. Preferences from earlier advice are known by a label that they require to be absent, so new advice replaces them.

## Smaller decisions

- `--moves` counts the pods of the patched workloads. The search runs again with the other workloads pinned if its first answer has too many, since a part of a plan can send a workload to a node that its partner never reaches.
- `PreferSameNode` sends a replica all the calls from its node, whatever the advice assumes of even loads. So a Service gets it only if no replica would then have over 1.5 times the mean. That figure is a judgement.
- Kustomize applies patches before its own `namespace:`, so they cannot match both kinds of manifest. A second kustomization around the first sees the names that the cluster has.
- Kustomize 5.7 refuses a file of patches that has only comments or an empty list. With nothing to advise, the file therefore has one patch that changes nothing.

`tests/traffic/test_scheduler.py` repeats the chosen row with a pinned database, a workload's own rules and a later restart.

## Reference: the patches

These are the present rules in full. The manual has the common cases.

A patch of a workload replaces all its pods. So `--kubernetes` patches only the workloads that the advice moves, and `--moves` limits the sum of their pods.

| Object | Its patch |
|---|---|
| A Deployment or StatefulSet that moves | It prefers the advised nodes, with less weight than any preference of its own. A topology spread constraint keeps it from having more pods on one node than was advised |
| A Service whose callers can then stay on their node | `trafficDistribution: PreferSameNode`, unless it is headless, has another such setting, or would give a replica over 1.5 times the mean load |

These workloads stay, and their partners come to them:

- one that is not in `--workloads`. Without that option only Services get patches, and each is taken to have its workload's name;
- one with a `pinned` pod or a rule for `hosts`;
- one that names its node, or has its own spread constraint on `kubernetes.io/hostname`;
- a Deployment whose name has 57 characters or more, since its pods' names do not show its kind.

A workload with a pod anti-affinity is gathered no further than it is today. The advice knows no zones, so give a workload its own constraint for those.

The constraint is on the difference between nodes. If a patched workload grows until it has filled every node that has room, and some node has none, further pods stay pending. Ask for advice again when you scale a workload, or when its partners have moved. New patches replace the earlier ones' preferences.
The scheduler weighs preferences against other things, so it may reach a lower local share than the advice.
