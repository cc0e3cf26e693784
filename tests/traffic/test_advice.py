"""`nearwire advise` on made-up fleets."""

import itertools
import json
import random
from collections import Counter

import pytest
from fleets import Fleet, nearwire, scattered_cells


def pair():
    return Fleet(2).add("web", 0).add("db", 1).call("web", "db")


@pytest.mark.parametrize("seed", range(12))
def test_the_moves_are_the_best_that_there_are(tmp_path, seed):
    draw, fleet, most = random.Random(seed), Fleet(3), 1 + seed % 4
    for index in range(8):
        fleet.add(f"v{index}", index % 3)
    for _ in range(14):
        fleet.call(*draw.sample(list(fleet.vms), 2), draw.lognormvariate(6, 1))
    advice, hosts = fleet.advise(tmp_path, "--moves", most, rules="[[hosts]]\nvms = 3")
    every = (dict(zip(fleet.vms, each)) for each in itertools.product(["h0", "h1", "h2"], repeat=8))
    allowed = [
        each
        for each in every
        if max(Counter(each.values()).values()) <= 3
        and sum(each[name] != vm["host"] for name, vm in fleet.vms.items()) <= most
    ]
    assert hosts in allowed
    assert fleet.local_share(hosts) == pytest.approx(max(map(fleet.local_share, allowed)))
    assert advice["local_share_after"] == pytest.approx(fleet.local_share(hosts))


def test_no_more_moves_are_listed_than_were_allowed(tmp_path):
    for seed in range(40):
        most = 3 + seed % 5
        advice, _ = scattered_cells(4, 3, 6, seed).advise(tmp_path, "--moves", most, "--effort", 0.05)
        assert 0 < len(advice["moves"]) <= most, seed


def test_scattered_cells_are_gathered_on_full_hosts_and_each_overfilling_is_named(tmp_path):
    fleet = scattered_cells(8, 20, 20, seed=1)
    advice, hosts = fleet.advise(tmp_path, "--moves", 1000, rules="[[hosts]]\nvms = 20")
    assert advice["local_share_before"] < 0.2
    assert fleet.local_share(hosts) >= 0.95 * fleet.local_share({name: int(name[1:]) // 20 for name in hosts})
    loads = Counter(vm["host"] for vm in fleet.vms.values())
    for move in advice["moves"]:
        loads.update({move["from"]: -1, move["to"]: 1})
        assert move["overfills"] == (loads[move["to"]] > 20)
    assert set(loads.values()) == {20}


@pytest.mark.parametrize(
    "rules, host",
    [
        ('[[vms]]\nname = "db"\npinned = true', "h1"),
        ('[[vms]]\nname = ["w*"]\npinned = true', "h0"),
        ('\ufeff# ours\r\n[[hosts]]\r\nname = "h0"\r\ncores = 1.5\r\n', "h1"),
        ('[[hosts]]\nname = "h1"\nmemory = "3GiB"\n[[vms]]\nmemory = "2 Gi"', "h0"),
        ('[[hosts]]\nvms = 1\n[[hosts]]\nname = "h1"\nvms = 2', "h1"),
        ('[[vms]]\nservice = "web"\nhosts = ["h0"]', "h0"),
    ],
)
def test_a_rule_decides_where_two_meet(tmp_path, rules, host):
    assert pair().advise(tmp_path, rules=rules)[1] == {"web": host, "db": host}


def test_what_rings_cannot_carry_is_worth_no_move(tmp_path):
    fleet = Fleet(2).add("a", 0, "one").add("b", 1, "two").add("c", 0, "two").add("d", 1, "one")
    fleet.call("a", "b").call("a", "d", reason_code="unseen", connections_per_second=1)
    assert fleet.advise(tmp_path)[0]["moves"] == []
    said = fleet.run(tmp_path, "advise").stdout
    assert said == "No move within these limits would bring more messages onto rings.\n"


def test_a_tenant_is_not_brought_to_another_tenants_host(tmp_path):
    fleet = Fleet(3).add("web", 0, "one").add("db", 1, "one").add("other", 2, "two").call("web", "db")
    rules = '[[hosts]]\nname = "h[01]"\nvms = 1\n'
    assert fleet.advise(tmp_path, rules=rules)[0]["moves"] == []
    rules += '[[vms]]\ntenant = "one"\nhosts = "*"'
    assert set(fleet.advise(tmp_path, rules=rules)[1].values()) == {"h2"}


@pytest.mark.parametrize("rules, most", [("", 3), ('[[vms]]\nservice = "web"\nmost_on_host = 2', 2)])
def test_replicas_stay_spread(tmp_path, rules, most):
    fleet = Fleet(7).add("db", 6)
    for index in range(6):
        fleet.add(f"web-{index}", index).call(f"web-{index}", "db")
    _, hosts = fleet.advise(tmp_path, rules=rules)
    assert Counter(hosts.values())[hosts["db"]] == most + 1


def test_replicas_meet_in_proportion(tmp_path):
    fleet = Fleet(4).add("kube-system/proxy-x7k2p", 3)
    webs = [f"shop/web-5d8f7c9b64-bcdf{letter}" for letter in "ghjk"]
    for index, web in enumerate(webs):
        fleet.add(web, index % 2).call(web, "kube-system/proxy-x7k2p", 1)
    for index in range(2):
        fleet.add(f"shop/db-{index}", 2 + index)
        for web in webs:
            fleet.call(web, f"shop/db-{index}")
    assert fleet.advise(tmp_path)[0]["local_share_after"] == pytest.approx(0.5, abs=0.001)
    advice, hosts = fleet.advise(tmp_path, "--prefer-same-host")
    assert advice["local_share_after"] > 0.999 and hosts["kube-system/proxy-x7k2p"] == "h3"
    assert Counter(hosts[web] for web in webs) == {hosts["shop/db-0"]: 2, hosts["shop/db-1"]: 2}


def test_callers_that_already_stay_local_are_left_alone(tmp_path):
    fleet = Fleet(3).add("shop/web-0", 0).add("shop/web-1", 1).add("shop/db-0", 0).add("shop/db-1", 2)
    fleet.call("shop/web-0", "shop/db-0")
    assert fleet.advise(tmp_path, "--prefer-same-host")[0]["moves"] == []
    assert fleet.run(tmp_path, "advise", "--kubernetes").stdout.startswith("# No affinity")


def test_settings_that_pay_are_named(tmp_path):
    fleet = Fleet(1, cores=32).add("edge", 0, programs=["nginx"]).add("app", 0, programs=["php-fpm8.2"])
    fleet.add("small", 0, cores=0.3, has_unlimited_go=True).add("large", 0, cores=12, has_unlimited_go=True)
    fleet.call("edge", "app", reason_code="unseen", connections_per_second=50)
    fleet.call("small", "app", reason_code="unseen", connections_per_second=1)
    cures = {each["service"]: each["cure"] for each in fleet.advise(tmp_path)[0]["settings"]}
    assert list(cures) == ["edge", "small"]
    assert "fastcgi_keep_conn on" in cures["edge"] and "GOMAXPROCS=1" in cures["small"]


@pytest.mark.parametrize(
    "rules, complaint",
    [
        ('[[vms]]\nname = "dbb"\npinned = true', 'rules.toml:2: no VM\'s name matches "dbb"'),
        ('[[vms]]\nhosts = ["h0", "h9"]', 'rules.toml:2: no host matches "h9"'),
        ("[[vms]]\n\npined = true", "rules.toml:3: a rule for VMs has no key pined"),
        ('[[vms]]\npinned = "no"', "pinned must be true or false"),
        ("[[hosts]]\ncores = -1", "cores must be a number from 0"),
        ('[[hosts]]\nmemory = "much"', "rules.toml:2: memory"),
        ("cores = 4", "cores is outside a rule"),
        ("[[hosts]\n", "rules.toml:1:"),
        ('[[vms]]\nname = "db"\nmost_on_host = 0', "most_on_host = 0 is impossible for db"),
        ('[[vms]]\nname = "db"\npinned = true\nhosts = "h0"', "db is pinned to h1, which is not among"),
        ('[[vms]]\nname = "db"\ncores = 64', "db needs 64 cores"),
    ],
)
def test_a_bad_or_impossible_rule_is_named(tmp_path, rules, complaint):
    done = pair().run(tmp_path, "advise", rules=rules)
    assert done.returncode != 0 and not done.stdout
    assert complaint in done.stderr


@pytest.mark.parametrize(
    "old, new, complaint",
    [
        ('"server": "db"', '"server": "gone"', "flows[0]: no VM is named gone"),
        ('"host": "h1"', '"host": "h2"', "vms[1]: no host is named h2"),
        ('"name": "db"', '"name": "web"', "two VMs are named web"),
        ("1000", "-1", "messages_per_second must be a number from 0"),
        ('"cores": 10', '"core": 10', "hosts[0]: cores is missing"),
        ('"flows"', '"flow"', "no list named flows"),
        ("}]}", "", "line 1"),
    ],
)
def test_a_bad_file_of_traffic_is_named(tmp_path, old, new, complaint):
    (tmp_path / "bad.json").write_text(json.dumps(pair().document()).replace(old, new))
    done = nearwire("advise", "--from", tmp_path / "bad.json")
    assert done.returncode != 0 and "bad.json: " in done.stderr and complaint in done.stderr


def test_no_report_claims_a_saving(tmp_path):
    fleet = pair().add("cache", 0).call("web", "cache", 1e7)
    for words in "advise", "advise --json", "traffic", "traffic --json", "traffic --prometheus":
        done = fleet.run(tmp_path, *words.split())
        assert "db" in done.stdout and "sav" not in done.stdout.lower()


def test_a_move_that_parts_short_connections_counts_against_the_local_share(tmp_path):
    fleet = pair().add("old", 0).call("web", "old", 250, reason_code="unseen")
    advice, hosts = fleet.advise(tmp_path, rules='[[vms]]\nname = "db"\npinned = true')
    assert advice["local_share_after"] == pytest.approx(fleet.local_share(hosts)) == 0.8


def test_a_rule_for_an_absent_vm_stops_neither_traffic_nor_advice_on_the_hosts_that_answer(tmp_path):
    fleet, rules = pair(), '[[vms]]\nname = "batch*"\nreplicas_of = "batch"'
    done = fleet.run(tmp_path, "traffic", "--prometheus", rules=rules)
    assert done.returncode == 0 and 'client_workload="web"' in done.stdout
    assert 'rules.toml:2: no VM\'s name matches "batch*"' in done.stderr
    (tmp_path / "part.json").write_text(
        json.dumps(fleet.document() | {"silent_hosts": [{"name": "h2", "error": "timed out"}]})
    )
    done = nearwire("advise", "--from", tmp_path / "part.json", "--rules", tmp_path / "rules.toml")
    assert done.stdout.startswith("1 move") and "no VM's name matches" in done.stderr


def test_no_name_steers_the_terminal(tmp_path):
    odd = "db\u009b2J\x1b"
    fleet = Fleet(2).add("web", 0).add(odd, 1).call("web", odd)
    shown = [fleet.run(tmp_path, *words.split()).stdout for words in ("traffic", "traffic --json")]
    shown.append(fleet.run(tmp_path, "advise", rules='[[vms]]\nname = "db*"\ncores = 64').stderr)
    assert all("2J" in text and not {"\u009b", "\x1b"} & set(text) for text in shown)
    assert json.loads(shown[1])["vms"][1]["name"] == odd


@pytest.mark.parametrize("port", ["65545", "0", "9x", "-9"])
def test_a_bad_port_is_refused(port):
    done = nearwire("advise", "--hosts", f"127.0.0.1:{port}")
    assert done.returncode != 0 and "must be a number from 1 to 65535" in done.stderr
