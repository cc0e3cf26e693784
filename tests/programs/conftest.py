import ordeal
import pytest


@pytest.fixture(scope="session", autouse=True)
def most_shares_are_met_on_time():
    """A wait for a core makes a share late now and then. Slow pairing in the product would make many late."""
    yield
    late = ordeal.LATENESS.count(True)
    assert late <= max(1, len(ordeal.LATENESS) // 4), f"{late} of {len(ordeal.LATENESS)} shares took over 2 s"
