"""Advice that is carried out under load brings a scattered shop onto rings."""

import json

from cells import Shop
from harness import wait_until


def test_advice_gathers_the_cells_with_no_wrong_byte(make_lab, tmp_path):
    shop = Shop(make_lab(3, 5), tmp_path, rate=150, seed=1)

    def whole_view():
        view = shop.view(3)
        talkers = {flow[end] for flow in view["flows"] for end in ("client", "server")}
        return all(vm["measured"] for vm in view["vms"]) and talkers >= set(shop.lab.host_of) and view

    (tmp_path / "view.json").write_text(json.dumps(wait_until(whole_view, "a view of every VM", 120)))
    advice = shop.advice("--from", tmp_path / "view.json")
    assert advice["local_share_before"] < 0.6 and advice["local_share_after"] > 0.8
    shop.carry_out(advice)
    wait_until(lambda: shop.view(1)["totals"]["shm_share"] > 0.8, "80% of messages on rings", 120)
    shop.check()
    shop.lab.verify()
