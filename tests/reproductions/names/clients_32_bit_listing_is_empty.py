#!/usr/bin/python3
"""A 32-bit program lists a directory as it does on ext4.

Trigger (no fault): the program is compiled with -m32. Without large-file support, readdir(3) and
stat(2) fail with EOVERFLOW. With it, telldir(3) truncates the offset, so a listing that resumes
with seekdir(3) ends early or never. With --control, the same binaries run on the local disk.
Needs libc6-dev-i386 and lib32gcc-12-dev.
"""

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case, run_program

FILE_COUNT = 100
SOURCE = r"""
#include <dirent.h>
#include <stdio.h>
#include <sys/stat.h>

int main(void) {
  DIR* directory = opendir(".");
  int resumed_count = 0;
  for (struct dirent* entry; resumed_count < 1000 && (entry = readdir(directory));) {
    resumed_count += entry->d_name[0] != '.';
    seekdir(directory, telldir(directory));
  }
  struct stat status;
  printf("names=%d stat=%d", resumed_count, stat("0.exr", &status));
}
"""


def check_listings(cluster):
    directory = (cluster.directory if IS_CONTROL else cluster.mounts[0]) / "shot"
    directory.mkdir()
    for index in range(FILE_COUNT):
        (directory / f"{index}.exr").touch()
    program = cluster.directory / "list_directory"
    actual = {}
    for offset_bits in (32, 64):
        run_program(
            "gcc",
            "-m32",
            f"-D_FILE_OFFSET_BITS={offset_bits}",
            "-xc",
            "-",
            "-o",
            program,
            input=SOURCE,
        ).check_returncode()
        actual[f"off_t of {offset_bits} bits"] = run_program(program, cwd=directory).stdout
    expected = f"names={FILE_COUNT} stat=0"
    return set(actual.values()) != {expected}, f"expected {expected}, got {actual}"


run_case(check_listings)
