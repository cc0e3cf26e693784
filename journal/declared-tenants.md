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
