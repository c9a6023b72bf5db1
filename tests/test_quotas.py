"""Quotas on real mounts, and the shell blocks of docs/quotas.md."""

import errno
import itertools
import json
import os
import re
import shutil
from pathlib import Path

from local_cluster import WUTONG, run_wutong, wait_until
from posix_support import MIB, get_errno, requires_root, run_as_user

pytestmark = requires_root

NOBODY = 65534
MANUAL = Path(__file__).parents[1] / "docs" / "quotas.md"


def list_quotas(mount):
    return json.loads(run_wutong("quota", "list", mount, "--json").stdout)


def list_limits(mount):
    return [(row["max_bytes"], row["max_file_count"]) for row in list_quotas(mount)]


def test_manual(cluster):
    farm = cluster.mounts[0]
    (farm / "shows" / "dragon").mkdir(parents=True)
    limits = []
    for block in re.findall(r"```sh\n(.*?)```", MANUAL.read_text(), re.DOTALL):
        for line in block.splitlines():
            run_wutong(*line.replace("/farm", str(farm)).split()[1:])
            limits.append(list_limits(farm))
    assert limits == [[(80 << 40, 500_000_000)]] * 2 + [[(100 << 40, None)], []]


def test_exceeded_quota_stops_new_files_until_a_deletion(cluster):
    farm, peer, _ = cluster.mounts
    shot = peer / "dragon" / "shot"
    shot.mkdir(parents=True)
    (shot / "cache").write_bytes(bytes(2 * MIB))
    names = map(str, itertools.count())

    def create_file():
        return get_errno((shot / next(names)).touch)

    with open(shot / ".frame", "wb") as frame:
        run_wutong("quota", "set", farm / "dragon", "--size", "1M")
        wait_until(lambda: create_file() == errno.EDQUOT, timeout=60)
        frame.write(b"frame")
    os.rename(shot / ".frame", shot / "frame")
    (peer / "other").touch()
    assert "QUOTA_EXCEEDED" in run_wutong("status", peer, check=False).stdout

    (shot / "cache").unlink()
    wait_until(lambda: list_quotas(peer)[0]["state"] == "ok", timeout=60)
    (shot / "next").touch()
    assert list_quotas(peer)[0]["path"] == str(peer / "dragon")


def test_bad_requests_name_their_cause_and_change_nothing(cluster):
    farm = cluster.mounts[0]
    (farm / "file").touch()
    (farm / "plain").mkdir()
    run_wutong("quota", "set", farm, "--size", "1.5 TiB", "--files", "20,000")
    for arguments, cause in [(("set", farm), "give --size"),
                             (("set", farm, "--size", "80X"), "is not a size"),
                             (("set", farm, "--size=-1"), "is not a size"),
                             (("set", farm, "--size", "0"), "at least 1"),
                             (("set", farm, "--size", "1G", "--files", "1.5"), "is not a count"),
                             (("set", farm, "--files", "20.0"), "is not a count"),
                             (("set", farm, "--files", "20.000"), "separate thousands"),
                             (("set", farm, "--size", "1.000G"), "separate thousands"),
                             (("set", farm, "--size", "80"), "has no unit"),
                             (("set", farm / "file", "--size", "1G"), "Not a directory"),
                             (("set", farm / "absent", "--size", "1G"), "No such file"),
                             (("set", cluster.directory, "--size", "1G"), "not on a Wutong"),
                             (("remove", farm / "plain"), "no quota of its own")]:
        result = run_wutong("quota", *arguments, check=False)
        assert result.returncode != 0 and cause in result.stderr, result.stderr
    program = shutil.copy(WUTONG, cluster.directory)
    assert "only for root" in run_as_user(NOBODY, program, "quota", "remove", farm).stderr
    assert list_limits(farm) == [(3 << 39, 20_000)]
