# Two io_urings were confused on Linux 5.15

**Found by.** A model, as an independent tester of release 0.3.0, left it as a lead.

**How it showed.** It was only read. With two io_urings, the guest would review one's submissions for the other's `io_uring_enter`, and miss
a read of a socket with ring bytes.

**Cause.** The guest told them apart by inode. The kernel's source shows that all had one until `io_uring_get_file` took
`anon_inode_getfile_secure`, in 5.16.

**Fix.** A queue is known by its inode and its descriptor together. A second one with a known inode moves every socket to TCP.

**Test.** The scene `by_another_descriptor` in `tests/raw/uring.c` covers the first rule. No test runs on 5.15, so the second rests on
reading.
