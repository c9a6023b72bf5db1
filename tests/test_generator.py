"""The systemd generator that orders the users of an fstab mount after the node."""

import subprocess
from pathlib import Path

from posix_support import requires_root

GENERATOR = Path(__file__).resolve().parent.parent / "packaging/wutong-generator"


@requires_root
def test_users_of_fstab_mount_are_ordered_after_node(tmp_path):
    settings = {"render.service": "RequiresMountsFor=/srv /my-shots/output",
                "worker@.service": "WorkingDirectory=-/my-shots",
                "backup.service.d/mount.conf": r"After=network.target my\x2dshots.mount",
                "farm.service": "WorkingDirectory=/农场",
                "other.service": "RequiresMountsFor=/my-shots2 /srv/my-shots"}
    for name, setting in settings.items():
        path = tmp_path / "units" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"[Unit]\n{setting}\n")
    (tmp_path / "fstab").write_text("/etc/wutong/wutong.toml /my-shots wutong _netdev 0 0\n"
                                    "/etc/wutong/farm.toml /农场 wutong _netdev 0 0\n"
                                    "server:/ /srv nfs defaults 0 0\n")
    script = 'mount --bind units /etc/systemd/system; LC_ALL=C LIBMOUNT_FSTAB=fstab "$0" output'
    subprocess.run(["unshare", "--mount", "sh", "-ec", script, GENERATOR], cwd=tmp_path,
                   check=True, timeout=60)
    drop_ins = list((tmp_path / "output").glob("*/*.conf"))
    assert {path.parent.stem for path in drop_ins} == {
        "render.service", "worker@.service", "backup.service", r"my\x2dshots.mount",
        "farm.service", r"\xe5\x86\x9c\xe5\x9c\xba.mount"}
    assert all("\nAfter=wutong.service\n" in path.read_text() for path in drop_ins)
