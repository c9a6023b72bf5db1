#!/usr/bin/python3
"""ftruncate through io_uring fails with EIO. No fault is needed.

Trigger: a process creates a file, another node writes it, and the process truncates it to 0
with IORING_OP_FTRUNCATE. With --control, it calls ftruncate(2).
"""

import errno
import os
import subprocess

import search_path  # noqa: F401

from data_support import IS_CONTROL, run_case

# Truncates descriptor 0, and exits with the errno.
IO_URING_SOURCE = r"""
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(void) {
  struct io_uring_params parameters = {0};
  int ring_fd = syscall(SYS_io_uring_setup, 1, &parameters);
  char* ring = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring_fd, IORING_OFF_SQ_RING);
  struct io_uring_sqe* entry = mmap(0, 64, PROT_READ | PROT_WRITE, MAP_SHARED, ring_fd,
      IORING_OFF_SQES);
  *entry = (struct io_uring_sqe){.opcode = 55 /* IORING_OP_FTRUNCATE */};
  ++*(unsigned*)(ring + parameters.sq_off.tail);
  if (syscall(SYS_io_uring_enter, ring_fd, 1, 1, IORING_ENTER_GETEVENTS, 0, 0) != 1) return 255;
  return -((struct io_uring_cqe*)(ring + parameters.cq_off.cqes))->res;
}
"""


def truncate_file(cluster):
    program = cluster.directory / "truncate"
    subprocess.run(["cc", "-xc", "-", "-o", program], input=IO_URING_SOURCE, text=True, check=True)
    peer, local, observer = (mount / "output" for mount in cluster.mounts)
    descriptor = os.open(local, os.O_RDWR | os.O_CREAT)
    peer.write_bytes(b"old contents")
    if IS_CONTROL:
        os.ftruncate(descriptor, 0)
    elif error := subprocess.run([program], stdin=descriptor, timeout=20).returncode:
        assert error == errno.EIO, f"io_uring is unavailable: error={error}"
        return True, "expected the truncation to succeed, got EIO"
    os.pwrite(descriptor, b"new", 0)
    os.close(descriptor)
    contents = observer.read_bytes()
    return contents != b"new", f"expected b'new', got {contents}"


run_case(truncate_file, 3, timeout=60)
