# Declared tenants

## The problem

Release 0.5.0 made a tenant from `vm add --tenant` outlast its namespace. To find the same VM again, `Orders::inherit` weighed names, the names that a container had asked for,
sidecars' ids, exemptions for replicas and time stamps. Each fix for one case broke another. Five faults were open, and in three of them strangers could share memory.

## The options

We built only the last. The others were weighed by reading the scripts that they would fail.

| Option | Why not |
|---|---|
| `vm add --tenant` lasts only as long as the namespace | A container that an operator has isolated would silently be back in the common tenant after a restart |
| Refuse `vm add --tenant` for a container | It breaks a documented command, and leaves the same question for other VMs |
| `vm add --tenant` declares the name | A stranger with that name gets the tenant, which is the fault that we began with |
| `vm depart` prints a ticket that `vm arrive` requires | Every orchestrator that follows the manual of 0.5.0 would lose its rings at each move. An optional ticket adds nothing to `--tenant` |
| A section in `agent.toml` | The agent would have to write there to convert the stored tenants |
| One table from a subject to a tenant | Chosen |

## The rule

A row of the table either *holds* or does not. `tenant set` writes rows that hold. `vm add --tenant` writes one that holds only if no other VM can ever be that subject: the host, or a container's random id of 64 digits.
That id is the container, as a cookie is the namespace, so nothing is guessed. It keeps the promise of 0.5.0 for Podman and Docker. For a name or a chosen id it writes a row that does not hold, and such a row can only keep a VM alone.
One declared tenant wins. Two that differ, or only a row that does not hold, mean that the tenant is unknown.

An unknown tenant is named `unknown-KEY-RANDOM`. Pairing compares names, so the VM shares with nobody. The fleet uses KEY, which is that of the tenant that the VM had or probably had, so it hears of crashes and its own is reported. No message changed.

## What the first form got wrong

It looked only at the name that a VM had got. So a replacement that started beside its isolated predecessor got a number, and with it the default tenant, where 0.5.0 had kept it alone.
We had guessed that it could not be told from a replica. But a replica ran already when the tenant was given. So a row that does not hold now also covers the name that a container asked for, and each name under which it starts later.
Each replica that runs at that moment gets a row for its id, with the tenant that it has. That row gives no tenant either. It only lifts the doubt about the name. The exemptions of 0.5.0 convert to such rows.

It also dropped the time stamps. A container that returned to a host with a later tenant was alone, and an old checkpoint overwrote the operator's later declaration with an unknown tenant.
Each row had a serial already, to forget the oldest. That is now a Lamport clock which follows the time of day, and a checkpoint carries it in the field that 0.5.0 used.

`renamed_containers_namesake_is_shared` and `return_loses_later_tenant` had been replaced by weaker steps. They are back, with the checks that they had in 0.5.0.

## What it costs

- A VM or a container of `ctr` that restarts with no tenant is alone, where 0.5.0 gave it the earlier one. `tenant set` restores that.
- A tenant that 0.5.0 stored for a chosen id now holds for any container with that id. That release also compared the tenant that it would otherwise have had.
- If a replica's chosen id goes to a new container, that one counts as the replica, and has the default tenant.
- A host outside a fleet took an arrival with no `--tenant` for one of the empty tenant, until [every arrival had to name its tenant](bugs/arrival_with_own_number_joins_empty_tenant.md).

A review expected 1,200 lines to go. About 350 went. The table, its command, the conversion and the split of `host.cpp` into three files have added about 600. The rest of what the review counted keeps namespaces and addresses, and stays.

## Scripts that changed

Each script below asserted a tenant that the rule no longer infers. A is `tenant_is_inferred_from_a_name`, and B is `containers_tenant_is_inferred`. All the other scripts about tenants pass unchanged.

| Deleted | Its replacement | As strict? |
|---|---|---|
| `tenant_ends_with_namespace` | The rows of A | It demands red where that is declared or the id is random, and otherwise a tenant of its own, in place of red |
| `discovery_displaces_remembered_tenant` | A's rows `found_first` | Likewise |
| `plugin_hides_operators_tenant_at_restart` | B's override of an annotation | Likewise |
| `order_beside_reused_sidecar_erases_other_tenant` | B's first two steps | Likewise |
| `reload_moves_vm_by_reused_sidecar_id` | B's sidecar and reload | Yes, with the tenant declared |
| `restart_beside_sidecar_loses_operators_tenant` | B's restart beside a sidecar | Yes, with the tenant declared |
| `upgraded_host_loses_tenant_at_reboot` | `tenants_of_0_5_0_are_lost` | It tested the file of an unreleased build. The new one has a file that 0.5.0 wrote |

| Edited | How |
|---|---|
| `reboot_forgets_operators_tenant` | Its namespace gets its tenant by `tenant set`. It looks for the four tenants in the file, and no longer counts rows |
| `unseen_change_of_network_keeps_tenant` | The name of a tenant of its own now starts with `unknown-` |

## The time to compile `host.cpp`

Moving registration and the protocol's helpers out took it from 37 s of CPU time to 27 s, in one run of each side by side on a busy machine. Parsing its headers is 15 s of that.
We tried declaring the records' conversions to JSON in six headers and defining them elsewhere. That gave 23.9 s against 25.5 s, so we left it. The rest needs Asio out of 21 headers, which was not tried.

## Reference: tenants

These are the present rules in full. The manual has the common cases.

### Where a VM's tenant comes from

The first row that applies decides.

| Source | It applies to | It lasts |
|---|---|---|
| `--tenant` of `vm add` or `vm arrive` | The namespace | As long as the namespace, also through `agent leave` and `vm remove` |
| A declaration, or a checkpoint that carries a tenant | The VM that it names | Through restarts and reboots |
| The annotation `nearwire/tenant` | The container | As long as the container |
| The CNI plugin's `tenant`, or `discovery.tenant` | The network, or each namespace that is discovered | As long as the setting |
| The default | Pods are in `kubernetes`. Other containers and services are in a tenant for each host. Other VMs are in the empty tenant | |

Containers that share a network namespace are one VM, with the first one's tenant, unless one of the others has a declaration.
In a pod of Podman's, the first container after the infra container may choose the tenant.

### Declarations

A declaration gives a tenant to a VM each time that it starts on this host. It changes nothing for a VM that is no container and runs already. A running container follows it at the agent's next reload.

```sh
nearwire tenant set container/db red
nearwire tenant list
nearwire tenant unset container/db
```

| Subject | Meaning |
|---|---|
| `container/NAME` | Each container that asks for that name |
| `id/ID` | One container. Give all 64 digits of a random id, and any other id as `tenant list` shows it |
| `vm/NAME` | A VM that is no container. A plain `vm remove` ends this declaration, since the name is then free |
| `host` | The machine's own network |

`vm add --tenant` makes a declaration too, but only where no other VM could ever be meant. That is so for the host, and for a container with a random id, as Podman, Docker and nerdctl give.
If it differs from what you have set for the VM's name, it ends that declaration. A checkpoint carries the container's declaration, and replaces an earlier one on the host that restores it.

An agent with the default state folder keeps the declarations in `/var/lib/nearwire/tenants.json`. It logs `tenants_not_saved` if it cannot write that file, and refuses to start after a reboot if the file is damaged.
Any other agent has that file in its state folder, so put its state folder on a disk. Of those that `vm add` has left for VMs that no longer run, it keeps the latest 2,048.

### A VM whose tenant is unknown

Such a VM shares memory with nobody, and still hears of the crashes in the tenant that it or its namesake had. `vm list` shows a tenant that starts with `unknown-`, the agent logs `tenant_in_doubt`, and `vm add` and `vm arrive` warn. `vm add --tenant` puts it right.

| It happens when | To avoid it |
|---|---|
| A VM or container names no tenant, and you gave an earlier one of its name a tenant by `vm add --tenant`. `tenant list` shows `unknown (was red)` | Give `--tenant` each time, or use the annotation or `tenant set` |
| The same for a container that asks for a name which that one still has, or started under before it was renamed. A replica that ran already keeps its tenant | Likewise |
| The same for a container with an earlier one's id, as under `ctr`, even if it has the annotation | Use `tenant set` or `tenant unset` |
| A VM arrives with no `--tenant`, and neither a declaration, its checkpoint nor its namespace gives it one. Or the fleet knows it under another | Give `--tenant`, or `--tenant ''` if it has none |
| A container's image has the annotation `nearwire/tenant` too. It hears of crashes as one with the default tenant does | Take the annotation out of the image |
| Two declarations for one VM disagree, or a checkpoint disagrees with a later one on the host that restores it | Use `tenant unset` |
