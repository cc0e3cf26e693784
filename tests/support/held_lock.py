"""A program that holds a socket's lock, by sending from a page that never comes."""

STUCK = """
import ctypes, fcntl, mmap, os, select, signal, socket, struct, threading
USERFAULTFD, UFFDIO_API, UFFDIO_REGISTER = 323, 0xC018AA3F, 0xC020AA00
listener = socket.create_server(("127.0.0.1", 0))
connection = socket.create_connection(listener.getsockname())
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
pager = ctypes.CDLL(None).syscall(USERFAULTFD, os.O_NONBLOCK)
fcntl.ioctl(pager, UFFDIO_API, struct.pack("3Q", 0xAA, 0, 0))
address = ctypes.addressof(ctypes.c_char.from_buffer(page))
fcntl.ioctl(pager, UFFDIO_REGISTER, struct.pack("4Q", address, 4096, 1, 0))
threading.Thread(target=connection.send, args=[page]).start()
select.select([pager], [], [])
print("stuck")
signal.pause()
"""
