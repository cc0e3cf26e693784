"""Drives a lab through the `nearwire` command, as a user would."""

import contextlib
import fcntl
import json
import os
import resource
import secrets
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

BUILD = Path(os.environ.get("NEARWIRE_BUILD", Path(__file__).resolve().parents[2] / "build"))
NEARWIRE = BUILD / "bin" / "nearwire"
TEST_BIN = BUILD / "tests" / "bin"
PYTHON = "/usr/bin/python3"


def wait_until(condition, what, timeout=30):
    """Polls `condition` and returns its first true result."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s for {what}"
        time.sleep(0.01)
    return result


def kill_listed(processes):
    """Any of them may have ended since it was listed."""
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(process), signal.SIGKILL)


def raise_descriptor_limit():
    """A login may open only 1,024 until it asks for more, and tests make thousands of connections."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)


def skip_for_want_of(what):
    """Skips the test on a machine that lacks something optional. In CI it fails."""
    (pytest.fail if os.environ.get("NEARWIRE_REQUIRE_ALL") else pytest.skip)(f"this test needs {what}")


@contextlib.contextmanager
def sole_use_of(name):
    """For something in the build folder that tests running side by side would write at once."""
    with open(BUILD / "tests" / f"{name}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def conda_program(name, *packages):
    """Returns the path of the program `name`, having installed `packages` from conda-forge once a build."""
    prefix = BUILD / "tests" / f"conda-{name}"
    complete = prefix / "complete"  # The program appears before the rest of its files.
    with sole_use_of("conda"):
        if not complete.exists():
            if not shutil.which("micromamba"):
                skip_for_want_of(f"micromamba, to install a recent {name} from conda-forge")
            shutil.rmtree(prefix, ignore_errors=True)
            create = ["micromamba", "create", "--yes", "--quiet", "--prefix", prefix]
            subprocess.run([*create, "-c", "conda-forge", *packages], check=True)
            complete.touch()
    return prefix / "bin" / name


class Process(subprocess.Popen):
    """A program in the background. What it prints goes to a file, unless `stdout` says otherwise."""

    def __init__(self, argv, **options):
        self._log = tempfile.NamedTemporaryFile(prefix="nearwire-log-", mode="a")
        defaults = {"stdin": subprocess.DEVNULL, "stdout": self._log, "stderr": self._log, "text": True}
        super().__init__(argv, start_new_session=True, **defaults | options)

    def output(self):
        return Path(self._log.name).read_text(errors="replace")

    def assert_running(self):
        assert self.poll() is None, f"{self.args} ended with {self.returncode}:\n{self.output()[-4000:]}"

    def wait_for_output(self, text, timeout=30):
        wait_until(lambda: self.poll() is not None or text in self.output(), repr(text), timeout)
        assert text in self.output(), f"{self.args} ended with {self.returncode}:\n{self.output()[-4000:]}"

    def finish(self, timeout=60):
        """Closes a piped standard input, waits for a successful exit and returns the output."""
        if self.stdin:
            self.stdin.close()
        assert self.wait(timeout) == 0, f"{self.args} failed:\n{self.output()[-4000:]}"
        return self.output()

    def kill_group(self):
        if self.poll() is None:
            os.killpg(self.pid, signal.SIGKILL)


class Lab:
    """A context manager. `env` reaches every command, `lab up` and so the agents included."""

    def __init__(self, hosts=2, vms=2, up_args=(), env=None):
        self.name = f"t{secrets.token_hex(4)}"
        self.env = os.environ | {"NEARWIRE_LAB": self.name} | (env or {})
        self.hosts = [f"host{index}" for index in range(hosts)]
        self.host_of = {f"vm{index}": self.hosts[index // vms] for index in range(hosts * vms)}
        self._up_args = ["--hosts", hosts, "--vms", vms, *up_args]
        self._processes = []

    def __enter__(self):
        try:
            self.cli("lab", "up", *self._up_args)
        except BaseException:
            self.cli("lab", "down", check=False)
            raise
        return self

    def __exit__(self, *_):
        for process in self._processes:
            process.kill_group()
            print(f"--- {' '.join(process.args[3:])[:200]}\n{process.output()[-2000:]}")
        self.cli("lab", "down")

    def cli(self, *args, check=True, timeout=120, env=None, **options):
        """Runs `nearwire ARGS` and returns the CompletedProcess. Options are subprocess.run's."""
        if "input" not in options:
            options.setdefault("stdin", subprocess.DEVNULL)
        argv = [str(word) for word in (NEARWIRE, *args)]
        options = {"capture_output": True, "text": True} | options
        done = subprocess.run(argv, env=self.env | (env or {}), timeout=timeout, **options)
        assert not check or done.returncode == 0, f"{argv} failed:\n{done.stdout}\n{done.stderr}"
        return done

    def state_folder(self, host):
        return Path("/run/nearwire/labs") / self.name / "hosts" / host

    def addr(self, vm, ipv6=False):
        return self.cli("lab", "addr", vm, *["--ipv6"] * ipv6).stdout.strip()

    def run(self, vm, *command, plain=False, user=None, **options):
        """Runs a program in a VM to its end. Options are those of `cli`."""
        return self.cli(*_exec_args(vm, command, plain, user), **options)

    def start(self, vm, *command, plain=False, user=None, env=None, **options):
        """Starts a program in a VM. It is killed with the lab. Options are subprocess.Popen's."""
        argv = [str(word) for word in (NEARWIRE, *_exec_args(vm, command, plain, user))]
        self._processes.append(Process(argv, env=self.env | (env or {}), **options))
        return self._processes[-1]

    def serve(self, vm, port, *command, **options):
        """Like `start`, and returns once something listens on the port."""
        server = self.start(vm, *command, **options)

        def listening():
            server.assert_running()
            return self.run(vm, "ss", "-Htln", f"sport = :{port}", plain=True).stdout

        wait_until(listening, f"{command[0]} to listen on port {port}", timeout=60)
        return server

    def migrate(self, vm, host, *flags):
        self.cli("lab", "migrate", vm, host, *flags)
        self.host_of[vm] = host

    def verify(self):
        """Asserts that no page is shared between hosts."""
        self.cli("lab", "verify")

    def totals(self):
        return json.loads(self.cli("status", "--json").stdout)["totals"]

    def wait_for_ring_traffic(self, timeout=30):
        before = self.totals()["shm_bytes"]
        wait_until(lambda: self.totals()["shm_bytes"] > before, "bytes to flow on rings", timeout)

    @contextlib.contextmanager
    def on_rings(self, share=0.9, at_least=1, since_start=False, bound_to_tcp=lambda: 0):
        """Asserts that over `share` of the bytes written in the block, and `at_least` bytes, used rings.

        `bound_to_tcp` gives a running count of bytes that no ring may carry, which are left out. The
        block gets a function that tells whether the assertion would hold so far.
        """

        def counts():
            totals = self.totals()
            return totals["shm_bytes"], totals["tcp_bytes"] - bound_to_tcp()

        def since_before():
            return [now - then for now, then in zip(counts(), before)]

        def is_enough(ring, tcp):
            return ring >= at_least and ring > share * (ring + tcp)

        before = (0, 0) if since_start else counts()
        yield lambda: is_enough(*since_before())
        ring, tcp = since_before()
        print(f"{ring} bytes on rings, {tcp} on TCP")
        assert is_enough(ring, tcp), f"{ring} bytes on rings, {tcp} on TCP"


def _exec_args(vm, command, plain, user):
    become = ["setpriv", "--reuid", user, "--regid", "nogroup", "--clear-groups"] if user else []
    return ["lab", "exec", *["--plain"] * plain, vm, "--", *become, *command]
