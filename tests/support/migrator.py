"""Keeps VMs that talk to each other moving apart and together again."""

import random
import time
from concurrent.futures import ThreadPoolExecutor


class Migrator:
    """Makes `count` migrations in the background while its `with` block runs; leaving the block waits.

        with Migrator(lab, ["vm0", "vm1"], 100) as migrator:
            while migrator.running():
                run_a_client()

    The VMs start and end on one host. In each round one leaves, and then it returns or the others follow.
    With `rings`, a round begins only when bytes flow on rings, so that each departure cuts a ring in use;
    the traffic must then last as long as `running()`. With `per_minute`, the VMs stay together between
    rounds for as long as gives that rate of migrations.
    """

    def __init__(self, lab, vms, count, rings=True, seed=None, per_minute=None):
        self.done = 0
        self._interval = 60 / per_minute if per_minute else 0
        self._lab, self._vms, self._count, self._rings = lab, vms, count, rings
        self._seed = random.randrange(2**32) if seed is None else seed
        self._random = random.Random(self._seed)
        self._abandoned = False

    def __enter__(self):
        print(f"migration seed {self._seed}")
        self._thread = ThreadPoolExecutor(1)
        self._result = self._thread.submit(self.run)
        return self

    def __exit__(self, error, *_):
        self._abandoned = error is not None
        self._thread.shutdown()
        print(f"{self.done} migrations done")
        if not error:
            self._result.result()

    def running(self):
        return not self._result.done()

    def run(self):
        """Makes the migrations in the foreground."""
        start = time.monotonic()
        while self.done < self._count and not self._abandoned:
            if self._rings:
                self._lab.wait_for_ring_traffic()
            self._round()
            time.sleep(max(start + self.done * self._interval - time.monotonic(), 0))
        if self._rings and not self._abandoned:
            self._lab.wait_for_ring_traffic()

    def _round(self):
        leaver = self._random.choice(self._vms)
        home = self._lab.host_of[leaver]
        away = self._random.choice([host for host in self._lab.hosts if host != home])
        self._move(leaver, away)
        meeting = self._random.choice([home, away])
        for vm in self._vms:
            if self._lab.host_of[vm] != meeting:
                self._move(vm, meeting)

    def _move(self, vm, host):
        self._lab.migrate(vm, host, *["--freeze-first"] * (self._random.random() < 0.25))
        self.done += 1
