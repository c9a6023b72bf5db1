#!/usr/bin/python3
"""An archive that `tar --sparse` creates from closed files restores those files.

Trigger (no fault): `rsync -aS` copies ordinary files to the mount. It seeks over runs of zeros
of any length, and SEEK_HOLE and SEEK_DATA then report boundaries that are not multiples of 512,
which the tar format cannot store. With --control, rsync runs without -S, and the only
hole is aligned.
"""

import random
import tarfile

import search_path  # noqa: F401
from studio_support import IS_CONTROL, run_case, run_command, run_program

FILE_COUNT = 10


def make_frame(seed):
    generator = random.Random(seed)
    return b"".join(generator.randbytes(3001) + bytes(generator.randrange(2000)) for _ in range(50))


def check_sparse_archive(cluster):
    source, archive = cluster.directory / "source", cluster.directory / "backup.tar"
    source.mkdir()
    expected = {f"{index}.exr": make_frame(index) for index in range(FILE_COUNT)}
    for name, content in expected.items():
        (source / name).write_bytes(content)
    run_command("rsync", "-a" if IS_CONTROL else "-aS", f"{source}/", cluster.mounts[0] / "shot")
    with open(cluster.mounts[0] / "shot/aligned", "wb") as output:
        output.seek(1 << 20)
        output.write(b"x" * 4096)
    expected["aligned"] = bytes(1 << 20) + b"x" * 4096
    shot = cluster.mounts[1] / "shot"
    assert all((shot / name).read_bytes() == content for name, content in expected.items())

    run_command("tar", "--sparse", "-C", shot, "-cf", archive, *expected)
    listing = run_program("tar", "-tf", archive)
    print(*sorted(set(listing.stderr.splitlines())), sep="\n")
    correct_count = 0
    try:
        with tarfile.open(archive) as reader:
            for member in reader:
                correct_count += reader.extractfile(member).read() == expected.get(member.name)
    except tarfile.TarError as error:
        print(error)
    return listing.returncode != 0 or correct_count != len(expected), (
        f"expected exit code 0 from tar -t and {len(expected)} correct files from tarfile, "
        f"got {listing.returncode} and {correct_count}"
    )


run_case(check_sparse_archive)
