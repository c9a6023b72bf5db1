"""Pipeline programs write on one mount, and their output is checked on another."""

import itertools
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import NEXT_RELEASE
from posix_support import MIB, run_command, run_in_parallel

FRAME_COUNT = 6
# Saves a scene in which a cube with the texture in argv[-2] moves, as argv[-1].
SCENE_SCRIPT = """
import bpy, sys
scene = bpy.context.scene
scene.render.engine = "CYCLES"
scene.cycles.samples = 4
scene.cycles.use_denoising = False
scene.render.resolution_x, scene.render.resolution_y = 320, 180
cube = bpy.data.objects["Cube"]
tree = cube.active_material.node_tree
texture = tree.nodes.new("ShaderNodeTexImage")
texture.image = bpy.data.images.load(sys.argv[-2])
tree.links.new(texture.outputs["Color"], tree.nodes["Principled BSDF"].inputs["Base Color"])
for frame in (1, 6):
    cube.rotation_euler.z = frame / 5
    cube.keyframe_insert("rotation_euler", frame=frame)
bpy.ops.wm.save_as_mainfile(filepath=sys.argv[-1])
bpy.ops.file.make_paths_relative()
bpy.ops.wm.save_mainfile()
"""


def create_texture(path):
    run_command("oiiotool", "--pattern", "noise:type=uniform:min=0:max=1", "512x512", 3, "-d",
                "uint8", "-o", path)


def render_shot(directories):
    """Makes a scene through the first directory, renders it through all, and returns the hashes of
    the pixels of the frames and of the movie that is encoded through the last."""
    create_texture(directories[0] / "texture.png")
    run_command("blender", "-b", "--factory-startup", "--python-exit-code", 1, "--python-expr",
                SCENE_SCRIPT, "--", directories[0] / "texture.png", directories[0] / "shot.blend")
    renderers = directories[:-1]
    run_in_parallel(
        lambda index: run_command("blender", "-b", renderers[index] / "shot.blend", "-t", 2, "-o",
                                  "//frames/####", "-s", 1 + index, "-e", FRAME_COUNT, "-j",
                                  len(renderers), "-a"), range(len(renderers)))
    frames = directories[-1] / "frames/%04d.png"
    run_command("ffmpeg", "-nostdin", "-i", frames, "-threads", 1, "-movflags", "+faststart",
                directories[-1] / "shot.mp4")
    return [[line.split()[-1] for line in run_command(
        "ffmpeg", "-nostdin", "-i", source, "-f", "framemd5", "-").splitlines() if line[0] != "#"]
        for source in (frames, directories[0] / "shot.mp4")]


def test_render_on_several_nodes_equals_local_render(create_cluster, local_directory):
    cluster = create_cluster(4)
    hashes, expected_hashes = run_in_parallel(render_shot, [cluster.mounts, [local_directory] * 2])
    assert [len(set(frame_hashes)) for frame_hashes in expected_hashes] == [FRAME_COUNT] * 2
    assert hashes == expected_hashes


@pytest.mark.skipif(os.environ.get("WUTONG_FULL_SIZE") != "1", reason="saturates several cores")
def test_render_continues_while_its_nodes_are_upgraded(create_cluster, local_directory):
    cluster = create_cluster(4)
    with ThreadPoolExecutor() as executor:
        render = executor.submit(run_in_parallel, render_shot,
                                 [cluster.mounts, [local_directory] * 2])
        for index in itertools.takewhile(lambda _: not render.done(), itertools.cycle(range(4))):
            cluster.restart_node(index, NEXT_RELEASE)
            cluster.wait_for_health()
    assert "UPGRADE_INCOMPLETE" not in str(cluster.get_status()["warnings"])
    hashes, expected_hashes = render.result()
    assert hashes == expected_hashes


def create_tree(root):
    for index in range(60):
        path = root / f"shot{index % 5}/asset {index}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(index ** 3))
        path.chmod(0o644 if index % 2 else 0o755)
    (root / "symbolic").symlink_to("shot0")
    os.link(root / "shot1/asset 1", root / "hard")
    os.setxattr(root / "hard", "user.department", b"lighting")
    with open(root / "sparse", "wb") as file:
        os.pwrite(file.fileno(), b"end", 8 * MIB)
    return root


def test_copy_tools_preserve_everything(directories, local_directory):
    tree = create_tree(local_directory / "tree")
    first, second, third = directories
    run_command("rsync", "-aHAX", "--modify-window=-1", f"{tree}/", first / "rsync")
    run_command("cp", "-a", second / "rsync", second / "cp")
    run_command("tar", "--format=posix", "--xattrs", "-Scf", third / "tar", "-C", third / "cp", ".")
    (first / "extracted").mkdir()
    run_command("tar", "--xattrs", "-xpf", first / "tar", "-C", first / "extracted")
    for copy in (third / "rsync", first / "cp", second / "extracted"):
        assert run_command("rsync", "-aHAXcni", "--delete", "--modify-window=-1", f"{tree}/",
                           copy) == ""


def test_git_repository_is_shared_between_nodes(directories):
    def run_git(repository, *arguments):
        return run_command("git", "-c", "user.name=test", "-c", "user.email=test@localhost", "-C",
                           repository, *arguments)

    first, second, third = directories
    create_tree(first / "work")
    for arguments in (["init"], ["add", "-A"], ["commit", "-m", "Add assets"]):
        run_git(first / "work", *arguments)
    (second / "work/sparse").write_text("changed")
    assert run_git(third / "work", "status", "--porcelain") == " M sparse\n"
    run_git(second / "work", "commit", "-am", "Change one")
    run_git(third / "work", "gc")
    run_git(first, "clone", "work", "clone")
    run_git(second / "clone", "fsck", "--strict")
    run_command("diff", "-r", "-x", ".git", third / "work", third / "clone")


def test_maketx_output_is_complete_and_up_to_date_on_peer(directories):
    first, second, third = directories
    create_texture(first / "texture.tif")
    run_command("maketx", "-u", "texture.tif", cwd=second)
    inode = (second / "texture.tx").stat().st_ino
    run_command("maketx", "-u", "texture.tif", cwd=third)
    assert (first / "texture.tx").stat().st_ino == inode  # A rebuild would replace the file.
    run_command("oiiotool", first / "texture.tif", first / "texture.tx", "--diff")
