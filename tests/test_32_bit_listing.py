"""A 32-bit program with large-file support, whose telldir(3) still returns only 32 bits."""

import subprocess

from posix_support import run_command

FILE_COUNT = 100
SOURCE = r"""
#include <dirent.h>
#include <stdio.h>

int main(void) {
  DIR* directory = opendir(".");
  struct dirent* entry;
  for (int count = 0; count < 1000 && (entry = readdir(directory)); ++count) {
    puts(entry->d_name);
    seekdir(directory, telldir(directory));
  }
}
"""


def test_seekdir_resumes_listing(directories, tmp_path):
    names = [f"{index}.exr" for index in range(FILE_COUNT)]
    for name in names:
        (directories[0] / name).touch()
    program = tmp_path / "list_directory"
    subprocess.run(["gcc", "-m32", "-D_FILE_OFFSET_BITS=64", "-xc", "-", "-o", program],
                   input=SOURCE, text=True, check=True)
    assert sorted(run_command(program, cwd=directories[1]).split()) == sorted([".", "..", *names])
