"""Code that is made at run time misses no byte, and the usual generators keep rings. See generated.c."""

import subprocess

import pytest
from harness import PYTHON, TEST_BIN

EAGER = {"NEARWIRE_EAGER": "patient"}
WAYS = ["writable", "protected", "in_variable", "in_file", "mapped_twice", "attached"]
WHEN = pytest.mark.parametrize("when", ["before", "after"])


@pytest.fixture
def ring_bytes(make_lab):
    """Gives a function that runs a program, which passes about 2,100 bytes."""
    lab = make_lab(1, 1)

    def run(*command):
        assert lab.run("vm0", *command, env=EAGER).stdout == "passed\n"
        return lab.totals()["shm_bytes"]

    return run


@WHEN
@pytest.mark.parametrize("how", WAYS)
def test_a_generated_call_moves_the_process_to_tcp(ring_bytes, how, when):
    used = ring_bytes(TEST_BIN / "raw_generated", how, "call", when)
    assert used == 0 if when == "before" else 50 < used <= 101


@WHEN
def test_code_with_no_call_keeps_rings(ring_bytes, when):
    assert ring_bytes(TEST_BIN / "raw_generated", "protected", "libc", when) > 2000


@WHEN
def test_code_in_a_file_that_could_gain_a_call_moves_the_process_to_tcp(ring_bytes, when):
    used = ring_bytes(TEST_BIN / "raw_generated", "in_file", "libc", when)
    assert used == 0 if when == "before" else 50 < used <= 101


SCRIPT = """import ctypes, mmap, sys
def callback():
    return ctypes.CFUNCTYPE(ctypes.c_int)(lambda: 0)
def pattern():
    pcre = ctypes.CDLL("libpcre2-8.so.0")
    pcre.pcre2_compile_8.restype = ctypes.c_void_p
    code = pcre.pcre2_compile_8(b"a+b", ctypes.c_size_t(3), 0, bytes(8), bytes(9), None)
    assert pcre.pcre2_jit_compile_8(ctypes.c_void_p(code), 1) == 0
def own_memory():
    return mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, 7)
def memory_through_libffi():
    return ctypes.CDLL(None).mmap(None, 4096, 7, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, None)
make = globals()[sys.argv[1]]
kept = sys.argv[2] == "before" and make()
import socket  # which makes an epoll set
listener = socket.create_server(("127.0.0.1", 0))
client = socket.create_connection(listener.getsockname())
server = listener.accept()[0]
kept = kept or sys.argv[2] == "after" and make()
for _ in range(2100):
    client.send(b"x")
    assert server.recv(1) == b"x"
print("passed")"""


@WHEN
@pytest.mark.parametrize("use", ["callback", "pattern"])
def test_libffi_and_pcre_keep_rings(ring_bytes, use, when):
    assert ring_bytes(PYTHON, "-c", SCRIPT, use, when) > 2000


@WHEN
@pytest.mark.parametrize("use", ["own_memory", "memory_through_libffi"])
def test_libffi_excuses_only_its_own_memory(ring_bytes, use, when):
    assert ring_bytes(PYTHON, "-c", SCRIPT, use, when) == 0


@pytest.mark.parametrize("user", [0, 65534])
@pytest.mark.parametrize("code, keeps_rings", [("cc", True), ("e900000000", True), ("0f05", False)])
def test_of_earlier_changes_to_code_only_a_call_ends_rings(ring_bytes, user, code, keeps_rings):
    change = f"""import ctypes, os
unused = ctypes.cast(ctypes.CDLL(None).strfry, ctypes.c_void_p).value
os.pwrite(os.open("/proc/self/mem", os.O_RDWR), bytes.fromhex("{code}"), unused)
os.setuid({user})
"""
    used = ring_bytes(PYTHON, "-c", change + SCRIPT, "callback", "after")
    assert used > 2000 if keeps_rings else used == 0


def test_a_callback_needs_no_file_of_a_program_that_has_changed_its_user(ring_bytes, folder):
    library = folder / "closed.so"
    subprocess.run(["cc", "-shared", "-xc", "/dev/null", "-o", library], check=True)
    library.chmod(0o700)
    start = f"""import ctypes, os
ctypes.CDLL("{library}")
first = ctypes.CFUNCTYPE(ctypes.c_int)(int)
os.setuid(65534)
"""
    assert ring_bytes(PYTHON, "-c", start + SCRIPT, "callback", "after") > 2000


def test_many_earlier_patterns_and_callbacks_keep_rings(ring_bytes):
    """Their mappings merge, and have free blocks and fences."""
    many = "def many():\n    return [(callback(), pattern() if n % 4 else 0) for n in range(2000)][::3]\n"
    assert ring_bytes(PYTHON, "-c", many + SCRIPT, "many", "before") > 2000


JAVA = """import java.net.*;
public class Talk {
  static native int getpid();
  public static void main(String[] words) throws Exception {
    if (words.length > 0) com.sun.jna.Native.register("c");
    var listener = new ServerSocket(0);
    var client = new Socket("localhost", listener.getLocalPort());
    var server = listener.accept();
    for (int round = 0; round < 2100; ++round) {
      client.getOutputStream().write(1);
      server.getInputStream().read();
    }
    System.out.println("passed");
  }
}"""
JNA = "/usr/share/java/jna.jar"
EMBEDDER = """import ctypes, glob
def java():
    jvm = ctypes.CDLL(glob.glob("/usr/lib/jvm/*/lib/server/libjvm.so")[0])
    assert jvm.JNI_CreateJavaVM(bytes(9), bytes(10), (ctypes.c_int * 6)(0x10008)) == 0
"""
PHP = """preg_match('/a+b/', 'aab');
$listener = socket_create_listen(7000);
socket_connect($client = socket_create(AF_INET, SOCK_STREAM, 0), '127.0.0.1', 7000);
$server = socket_accept($listener);
for ($round = 0; $round < 2100; ++$round) socket_write($client, 'x') && socket_read($server, 1);
if (opcache_get_status()['jit']['on']) echo "passed\\n";"""


def test_jna_keeps_rings(ring_bytes, folder):
    (folder / "Talk.java").write_text(JAVA)
    assert ring_bytes("java", "-cp", JNA, folder / "Talk.java", "jna") > 2000


def test_the_jvm_keeps_rings_behind_an_allocators_mmap(ring_bytes, folder):
    (folder / "Talk.java").write_text(JAVA)
    preloading = ["sh", "-c", 'LD_PRELOAD=$LD_PRELOAD:libtcmalloc.so.4 exec "$@"', "-"]
    assert ring_bytes(*preloading, "java", "-cp", JNA, folder / "Talk.java") > 2000


def test_a_jvm_that_starts_before_any_thread_keeps_rings(ring_bytes):
    assert ring_bytes(PYTHON, "-c", EMBEDDER + SCRIPT, "java", "before") > 2000


def test_phps_compiler_keeps_rings(ring_bytes, folder):
    (folder / "talk.php").write_text("<?php " + PHP)
    settings = ["-dzend_extension=opcache", "-dopcache.enable_cli=1", "-dopcache.jit_buffer_size=16M"]
    assert ring_bytes("php", "-n", "-dextension=sockets", *settings, folder / "talk.php") > 2000


RUBY = """listener = TCPServer.new("127.0.0.1", 0)
client, server = TCPSocket.new("127.0.0.1", listener.addr[1]), listener.accept
2100.times { client.write("x") && server.readpartial(1) }
puts "passed" if RubyVM::YJIT.enabled?"""


def test_rubys_compiler_keeps_rings(ring_bytes):
    """With too much code to search. Ruby 3.1 maps that before any trigger, hence the loader."""
    assert ring_bytes("env", "NEARWIRE_FRONT_END=raw", "ruby", "--yjit", "-rsocket", "-e", RUBY) > 2000


LUA = """local ffi = require("ffi")
ffi.cdef[[int socket(int, int, int), bind(int, void*, int), listen(int, int), connect(int, void*, int);
int accept(int, void*, void*);
long read(int, void*, long), write(int, void*, long), mmap(void*, long, int, int, int, long);]]
local C, address = ffi.C, ffi.new("uint8_t[16]", 2, 0, 27, 88, 127, 0, 0, 1)
local listener, client = C.socket(2, 1, 0), C.socket(2, 1, 0)
assert(C.bind(listener, address, 16) + C.listen(listener, 1) + C.connect(client, address, 16) == 0)
local server = C.accept(listener, nil, nil)
%s
for _ = 1, 2100 do assert(C.write(client, address, 1) == 1 and C.read(server, address, 1) == 1) end
if require("jit.util").traceinfo(1) then print("passed") end"""


def test_luajit_keeps_rings(ring_bytes):
    """With too much code to search."""
    assert ring_bytes("luajit", "-Osizemcode=8192", "-Omaxmcode=8192", "-e", LUA % "") > 2000


def test_luajit_excuses_only_its_own_memory(ring_bytes):
    assert ring_bytes("luajit", "-e", LUA % "C.mmap(nil, 4096, 7, 0x22, -1, 0)") == 0
