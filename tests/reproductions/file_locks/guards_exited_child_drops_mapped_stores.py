#!/usr/bin/python3
"""A fence drops the mapped stores of a live process, because its child has exited normally.

Two nodes render different tiles of one image. The first stores through a mapping, and is paused and
fenced while the second, which has finished its own tile, reads the image.
Trigger: a forked child of the first program has earlier read the mapping, and exited with 0.
Control: there is no child.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case, wait_for_fence

RENDER = "mapping.write(b'A' * 4096)"
READ_IN_CHILD = "os.waitpid(os.fork() or (mapping[0], os._exit(0)), 0)"


def check_tiles(cluster):
    (cluster.mounts[0] / "image").write_bytes(bytes(MIB) + b"B" * MIB)
    renderer = Program(path=cluster.mounts[3] / "image")
    renderer.run_source("file = open(path, 'r+b'); mapping = mmap.mmap(file.fileno(), 4096)")
    if not IS_CONTROL:
        renderer.run_source(READ_IN_CHILD)
    renderer.run_source(RENDER)
    with cluster.keep_nodes_paused(3):
        wait_for_fence(cluster, 3)
        (cluster.mounts[0] / "image").read_bytes()
    error = renderer.try_source("mapping.flush(); mapping.close(); file.close()").error
    contents = (cluster.mounts[1] / "image").read_bytes()
    tiles = contents[:1] + contents[MIB:MIB + 1]
    return Verdict(
        tiles == b"AB" and not error, "b'AB' and no error", f"{tiles} and {error or 'no error'}"
    )


run_case(check_tiles, 4)
