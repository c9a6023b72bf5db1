"""`..` of a working directory that a peer has moved."""

import os


def test_parent_is_current_when_rename_returns(directories, monkeypatch):
    local, peer, _ = directories
    (local / "old/work").mkdir(parents=True)
    (local / "new").mkdir()
    with monkeypatch.context() as patch:
        patch.chdir(local / "old/work")
        (peer / "old/work").rename(peer / "new/work")
        assert os.getcwd() == str(local / "new/work")
        assert os.stat("..").st_ino == (peer / "new").stat().st_ino
