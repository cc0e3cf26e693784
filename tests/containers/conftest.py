import pytest
from container_host import ContainerHost


@pytest.fixture
def host(folder):
    with ContainerHost(folder) as made:
        yield made
