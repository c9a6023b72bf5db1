"""Faults on a NamespaceCluster. Each function returns once it has removed its fault's cause."""

import errno
import os
import random
import shutil
import time

CONTROLLER_COUNT = 3  # The first nodes.
SECTOR_SIZE = 4096
CORRUPT_SECTOR_COUNT = 300
CRASH_LOOP_LENGTH = 4
DEMOTION_SECONDS = 5


def list_other_nodes(cluster, nodes):
    return [index for index in range(cluster.node_count) if index not in nodes]


def kill_nodes(cluster, nodes, seconds):
    cluster.kill_nodes(*nodes)
    time.sleep(seconds)
    for index in nodes:
        cluster.start_node(index)


def stop_nodes(cluster, nodes, seconds):
    for index in nodes:
        cluster.stop_node(index)
    time.sleep(seconds)
    for index in nodes:
        cluster.start_node(index)


def restart_nodes(cluster, nodes, _seconds):
    for index in nodes:
        cluster.restart_node(index)


def erase_disk(cluster, nodes, seconds):
    [index] = nodes
    cluster.erase_nodes(index)
    time.sleep(seconds)
    cluster.start_node(index)


def roll_back_disk(cluster, nodes, seconds):
    """Restarts a node with a copy of its data from before its previous run."""
    [index] = nodes
    cluster.kill_nodes(index)
    cluster.back_up_node(index)
    cluster.start_node(index)
    cluster.wait_for_recovery()
    time.sleep(seconds)
    cluster.erase_nodes(index)
    cluster.restore_node(index)
    cluster.start_node(index)


def crash_repeatedly(cluster, nodes, seconds):
    for _ in range(CRASH_LOOP_LENGTH):
        time.sleep(seconds / CRASH_LOOP_LENGTH)
        kill_nodes(cluster, nodes, 0)


def reimage_nodes(cluster, nodes, seconds):
    """Restarts the nodes with nothing but their disks."""
    cluster.kill_nodes(*nodes)
    for index in nodes:
        directory = cluster.get_data_directory(index)
        disk = (directory / "disk").rename(directory.parent / "disk")
        shutil.rmtree(directory)
        directory.mkdir()
        disk.rename(directory / "disk")
    time.sleep(seconds)
    for index in nodes:
        cluster.start_node(index)


def list_written_sectors(descriptor):
    offsets, end = [], 0
    try:
        while True:
            start = os.lseek(descriptor, end, os.SEEK_DATA)
            end = os.lseek(descriptor, start, os.SEEK_HOLE)
            offsets += range(start, end, SECTOR_SIZE)
    except OSError as error:
        if error.errno != errno.ENXIO:
            raise
    return offsets


def corrupt_sectors(disk_path):
    with open(disk_path, "r+b", buffering=0) as disk:
        for offset in random.choices(list_written_sectors(disk.fileno()), k=CORRUPT_SECTOR_COUNT):
            os.pwrite(disk.fileno(), os.urandom(SECTOR_SIZE), offset)
        os.fsync(disk.fileno())


def pause_nodes(cluster, nodes, seconds):
    with cluster.keep_nodes_paused(*nodes):
        time.sleep(seconds)


def drop_packets(cluster, seconds, *directions):
    for sources, destinations in directions:
        cluster.drop_packets(sources, destinations)
    time.sleep(seconds)
    cluster.heal_network()


def isolate_nodes(cluster, nodes, seconds):
    others = list_other_nodes(cluster, nodes)
    drop_packets(cluster, seconds, (nodes, others), (others, nodes))


def drop_outgoing(cluster, nodes, seconds):
    drop_packets(cluster, seconds, (nodes, list_other_nodes(cluster, nodes)))


def drop_incoming(cluster, nodes, seconds):
    drop_packets(cluster, seconds, (list_other_nodes(cluster, nodes), nodes))


def cut_link(cluster, nodes, seconds):
    """Drops one direction between two nodes. Either may be evicted."""
    drop_packets(cluster, seconds, (nodes[:1], nodes[1:]))


def starve_nodes(cluster, nodes, seconds):
    """The nodes run for 50 of each 500 ms."""
    for _ in range(round(2 * (DEMOTION_SECONDS + seconds))):
        pause_nodes(cluster, nodes, 0.45)
        time.sleep(0.05)


def lose_packets(cluster, nodes, seconds):
    for index in nodes:
        cluster.add_input_rule(index, "numgen random mod 10 0 drop")
    time.sleep(DEMOTION_SECONDS + seconds)
    cluster.heal_network()


# Name: the function, and the number of nodes that it hits (None for all).
FAULT_KINDS = {
    "kill": (kill_nodes, 1), "pause": (pause_nodes, 1), "isolate": (isolate_nodes, 1),
    "stop": (stop_nodes, 1), "drop_outgoing": (drop_outgoing, 1),
    "drop_incoming": (drop_incoming, 1), "cut_link": (cut_link, 2), "erase_disk": (erase_disk, 1),
    "roll_back_disk": (roll_back_disk, 1), "kill_two": (kill_nodes, 2),
    "pause_two": (pause_nodes, 2), "isolate_two": (isolate_nodes, 2),
    "kill_all": (kill_nodes, None), "pause_all": (pause_nodes, None),
    "crash_loop": (crash_repeatedly, 1), "reimage": (reimage_nodes, 1),
    "corrupt_disk": (erase_disk, 1), "fail_disk": (erase_disk, 1),
    "restart": (restart_nodes, 1), "restart_all": (restart_nodes, None),
    "starve": (starve_nodes, 1), "lose_packets": (lose_packets, 1)}
# A seed's faults depend on this list, so later kinds are drawn only if --faults names them.
DEFAULT_KINDS = [kind for kind in FAULT_KINDS if kind not in ("starve", "lose_packets")]
# The clients keep their descriptors, so these excuse no error on any node.
RESTART_KINDS = ("restart", "restart_all")
# These precede the fault of the same name, which replaces the disk. Until then no call may fail.
DISK_DAMAGE = {"corrupt_disk": corrupt_sectors, "fail_disk": lambda path: os.truncate(path, 0)}


def inject_fault(cluster, kind, nodes, seconds):
    """Applies a fault for `seconds`, and waits until the cluster has recovered by itself."""
    FAULT_KINDS[kind][0](cluster, nodes, seconds)
    cluster.wait_for_recovery()


def draw_faults(cluster, kinds, generator: random.Random):
    """Yields the arguments of `inject_fault` without end, using every kind before repeating one."""
    while True:
        for kind in generator.sample(kinds, len(kinds)):
            node_count = FAULT_KINDS[kind][1] or cluster.node_count
            nodes = generator.sample(range(cluster.node_count), node_count)
            active = cluster.get_active_controller()
            if generator.random() < 0.3 and active not in nodes:
                nodes[0] = active
            # The same partition, named by the side that has no majority of the controllers.
            if kind == "isolate_two" and max(nodes) < CONTROLLER_COUNT:
                nodes = list_other_nodes(cluster, nodes)
            # Shorter than a lease, close to the fence, or well past it.
            bounds = generator.choice([(0.1, 2.5), (2.5, 4), (4, 9), (4, 9)])
            yield kind, nodes, generator.uniform(*bounds)
