"""What `nearwire advise --kubernetes` patches, and what it leaves alone."""

import json
from collections import Counter

import pytest
import yaml
from fleets import Fleet, service, workload

PREFERRED = "preferredDuringSchedulingIgnoredDuringExecution"
PIN_DB = '[[vms]]\nservice = "shop/db"\npinned = true\n'


def pod_of(name, index):
    return f"shop/{(name + '-5d8f7c9b64-')[:58]}x7k2{'bcdfgh'[index]}"


def shop(web="web"):
    """Four web servers on two nodes call a database on two others."""
    fleet = Fleet(4).add("shop/db-0", 2).add("shop/db-1", 3)
    for index in range(4):
        fleet.add(pod_of(web, index), index % 2)
        fleet.call(pod_of(web, index), "shop/db-0").call(pod_of(web, index), "shop/db-1")
    return fleet


def objects(web="web", **pod):
    return [workload("Deployment", web, 4, **pod), workload("StatefulSet", "db", 2), service("sql", "db")]


def advise(fleet, folder, items, *options, rules=PIN_DB):
    (folder / "workloads.json").write_text(json.dumps({"items": items}))
    return fleet.run(folder, "advise", "--workloads", folder / "workloads.json", *options, rules=rules)


def specs_in(done):
    assert done.returncode == 0, done.stderr
    documents = filter(None, yaml.safe_load_all(done.stdout))
    return {(each["kind"], each["metadata"]["name"]): each["spec"] for each in documents if "spec" in each}


def patches(fleet, folder, items, *options, **more):
    return specs_in(advise(fleet, folder, items, "--kubernetes", *options, **more))


def preferences_in(spec):
    return spec["template"]["spec"]["affinity"]["nodeAffinity"][PREFERRED]


def weights_in(spec):
    terms = [each for each in preferences_in(spec) if "matchFields" in each["preference"]]
    return {each["preference"]["matchFields"][0]["values"][0]: each["weight"] for each in terms}


@pytest.mark.parametrize("length", [3, 46, 47, 48, 51, 56])
def test_the_moved_workload_prefers_its_nodes_and_the_pinned_one_is_left_alone(tmp_path, length):
    web = ("shop-front-" * 6)[:length].strip("-").ljust(length, "a")
    found = patches(shop(web), tmp_path, objects(web))
    assert set(found) == {("Deployment", web), ("Service", "sql")}
    assert found["Service", "sql"] == {"trafficDistribution": "PreferSameNode"}
    assert weights_in(found["Deployment", web]) == {"h2": 100, "h3": 100}
    [limit] = found["Deployment", web]["template"]["spec"]["topologySpreadConstraints"]
    assert (limit["maxSkew"], limit["labelSelector"]) == (2, {"matchLabels": {"app": web[:20]}})


@pytest.mark.parametrize("length", [57, 58, 63])
def test_pods_whose_names_do_not_show_their_kind_are_one_service_and_stay(tmp_path, length):
    web = "a" * length
    assert len(json.loads(shop(web).run(tmp_path, "traffic", "--json").stdout)["services"]) == 2
    assert set(patches(shop(web), tmp_path, objects(web), rules="")) == {
        ("StatefulSet", "db"),
        ("Service", "sql"),
    }


def test_a_cron_job_with_a_long_name_stays(tmp_path):
    job = f"shop/{'a' * 52}-29992x7k2p"
    fleet = Fleet(2).add(job, 0).add("shop/db-0", 1).call(job, "shop/db-0")
    assert fleet.advise(tmp_path, rules=PIN_DB)[0]["moves"] == []


def test_a_label_can_take_the_place_of_the_selector(tmp_path):
    spec = patches(shop(), tmp_path, objects(), "--label", "app: x")["Deployment", "web"]["template"]["spec"]
    assert spec["topologySpreadConstraints"][0]["labelSelector"] == {"matchLabels": {"app: x": "web"}}


@pytest.mark.parametrize("most", range(8))
def test_no_more_pods_are_replaced_than_moves_are_allowed(tmp_path, most):
    fleet, items = Fleet(12), []
    for pair in range(3):
        items += [workload("Deployment", f"web{pair}", 2), workload("StatefulSet", f"db{pair}", 2)]
        items.append(service(f"db{pair}", f"db{pair}"))
        for index in range(2):
            # One move would do for each pair, but its patch replaces two pods.
            fleet.add(pod_of(f"web{pair}", index), 4 * pair + index).add(
                f"shop/db{pair}-{index}", 4 * pair + 2 * index
            )
        for web, db in (0, 0), (0, 1), (1, 0), (1, 1):
            fleet.call(pod_of(f"web{pair}", web), f"shop/db{pair}-{db}", 1000 * (pair + 1))
    found = patches(fleet, tmp_path, items, "--moves", most, rules="")
    assert sorted(int(name[-1]) for kind, name in found if kind != "Service") == [*range(3 - most // 2, 3)]


@pytest.mark.parametrize(
    "rules, pod",
    [
        (f'[[vms]]\nname = "{pod_of("web", 0)}"\npinned = true', {}),
        ('[[vms]]\nservice = "shop/web"\nhosts = "h*"', {}),
        ("", {"nodeName": "h0"}),
        ("", {"topologySpreadConstraints": [{"topologyKey": "kubernetes.io/hostname", "maxSkew": 1}]}),
    ],
)
def test_a_workload_that_a_patch_could_not_keep_to_its_rules_stays(tmp_path, rules, pod):
    assert patches(shop(), tmp_path, objects(**pod), rules=PIN_DB + rules) == {}


def test_a_workload_with_an_anti_affinity_is_gathered_no_further(tmp_path):
    fleet = Fleet(4).add("shop/db-0", 0)
    for index in range(4):
        fleet.add(pod_of("web", index), index).call(pod_of("web", index), "shop/db-0")
    assert ("Deployment", "web") in patches(fleet, tmp_path, objects())
    assert patches(fleet, tmp_path, objects(affinity={"podAntiAffinity": {PREFERRED: [{"weight": 1}]}})) == {}


def test_own_preferences_stay_and_weigh_more_and_earlier_advice_is_replaced(tmp_path):
    own = {"weight": 30, "preference": {"matchExpressions": [{"key": "spot", "operator": "Exists"}]}}
    items = objects(affinity={"nodeAffinity": {PREFERRED: [own]}})
    first = patches(shop(), tmp_path, items)["Deployment", "web"]
    assert preferences_in(first)[0] == own and weights_in(first) == {"h2": 29, "h3": 29}
    assert patches(shop(), tmp_path, objects(**first["template"]["spec"]))["Deployment", "web"] == first


def test_without_the_workloads_only_services_are_patched(tmp_path):
    fleet = shop()
    for index in range(2):
        fleet.vms[f"shop/db-{index}"]["host"] = f"h{index}"
    fleet.add("shop/cache-0", 3).call(pod_of("web", 0), "shop/cache-0")
    done = fleet.run(tmp_path, "advise", "--kubernetes")
    assert set(specs_in(done)) == {("Service", "db")} and "--workloads" in done.stderr


@pytest.mark.parametrize("spec", [{"clusterIP": "None"}, {"trafficDistribution": "PreferClose"}])
def test_nothing_is_expected_of_a_service_that_cannot_prefer_the_node(tmp_path, spec):
    items = objects()[:2] + [service("sql", "db", **spec)]
    assert json.loads(advise(shop(), tmp_path, objects(), "--json").stdout)["local_share_after"] == 1
    assert json.loads(advise(shop(), tmp_path, items, "--json").stdout)["local_share_after"] == 0.5
    assert Counter(kind for kind, _ in patches(shop(), tmp_path, items)) == {"Deployment": 1}


def test_a_service_does_not_send_one_replica_all_the_calls(tmp_path):
    fleet = Fleet(4).add(pod_of("web", 0), 0)
    for index in range(4):
        fleet.add(f"shop/db-{index}", index).call(
            pod_of("web", 0), f"shop/db-{index}", 1 + 1000 * min(index, 1)
        )
    done = advise(fleet, tmp_path, objects(), "--kubernetes")
    assert specs_in(done) == {} and "unevenly" in done.stdout


def test_any_name_is_yaml(tmp_path):
    fleet, odd = shop(), "h\U0001f600\\ud83d\u009b\x7f"
    fleet.hosts[2]["name"] = fleet.vms["shop/db-0"]["host"] = odd
    assert set(weights_in(patches(fleet, tmp_path, objects())["Deployment", "web"])) == {odd, "h3"}


@pytest.mark.parametrize(
    "items, complaint",
    [(None, "no list named items"), ([{"kind": "Pod"}, {"kind": "Deployment"}], "items[1]: ")],
)
def test_a_bad_file_of_workloads_is_named(tmp_path, items, complaint):
    done = advise(shop(), tmp_path, items, "--kubernetes")
    assert done.returncode != 0 and "workloads.json: " in done.stderr and complaint in done.stderr
