#!/usr/bin/python3
"""A fence drops the mapped stores of a live process, because one of its threads has ended normally.

Two nodes render different tiles of one image. The first stores through a mapping, and is paused and
fenced while the second, which has finished its own tile, reads the image.
Trigger: the first program has rendered in a thread that it has joined.
Control: it has rendered in its main thread.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, MIB, Program, Verdict, run_case, wait_for_fence

RENDER = "mapping.write(b'A' * 4096)"
RENDER_IN_THREAD = f"""
import threading
thread = threading.Thread(target=lambda: {RENDER})
thread.start()
thread.join()
"""


def check_tiles(cluster):
    (cluster.mounts[0] / "image").write_bytes(bytes(MIB) + b"B" * MIB)
    renderer = Program(path=cluster.mounts[3] / "image")
    renderer.run_source("file = open(path, 'r+b'); mapping = mmap.mmap(file.fileno(), 4096)")
    renderer.run_source(RENDER if IS_CONTROL else RENDER_IN_THREAD)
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
