"""A server is killed with its last words in the ring. The client's socket then goes to another reader."""

from rig.commands import until
from rig.pair import End, connect, need_ring_bytes

WHOLE = ["last words", "EOF"]
READ = """
def read(c):
    got = b''
    try:
        while more := c.recv(1 << 20): got += more
    except OSError as error:
        return [got.decode(), errno.errorcode[error.errno]]
    return [got.decode(), 'EOF']
def start_child(call):
    (wait, go), (source, sink) = os.pipe(), os.pipe()
    os.fork() or (os.read(wait, 1), os.write(sink, json.dumps(call()).encode()), os._exit(0))
    return lambda: (os.write(go, b'x'), json.loads(os.read(source, 999)))[1]
def passed():
    one, other = socket.socketpair()
    socket.send_fds(one, [b'x'], [c.fileno()])
    return read(socket.socket(fileno=socket.recv_fds(other, 1, 1)[1][0]))
0"""


def client_of_killed_server(is_killed=True):
    """Its program has the functions above. Unless `is_killed`, the server closes the connection first."""
    client, server = End("vm0"), End("vm1")
    connect(client, server)
    client(READ)
    server("c.send(b'last words')"), need_ring_bytes(client)
    inode = client("os.fstat(c.fileno()).st_ino")
    is_killed or server("c.close()")
    server.kill()

    def has_ended():
        return not any(row[9] == str(inode) and row[3] == "01" for row in map(str.split, open(f"/proc/{client.p.pid}/net/tcp")))

    until(has_ended, 20, "the connection's end")
    return client


def is_cut(what, came):
    print(f"{what}: {came}")
    return came != WHOLE
