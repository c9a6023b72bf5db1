"""A cluster whose nodes have their own network namespaces, so that it can be partitioned."""

import contextlib
import os
import signal

import local_cluster
from forced_stop import get_forced_stop_arguments
from local_cluster import LocalCluster, is_process_running, run_wutong, wait_until
from network_namespace import NetworkNamespace, Switch


def get_host(index):
    return f"10.0.0.{index + 1}"


class NamespaceCluster(LocalCluster):
    """Set up as in docs/deployment.md, in the directory layout of `wutong local`."""

    def __init__(self, directory, node_count, disk_size="2G", settings=None):
        super().__init__(directory, node_count, disk_size, settings)
        self._switch = Switch()
        self._namespaces = [NetworkNamespace() for _ in range(node_count)]
        for index, namespace in enumerate(self._namespaces):
            self._switch.connect_namespace(namespace.pid)
            namespace.configure_network("link set lo up", "link set eth0 up",
                                        f"address add {get_host(index)}/24 dev eth0")

    def start(self):
        for index in range(self.node_count):
            if not self.get_config_path(index).exists():
                self._configure_node(index)
            if not self.is_node_running(index):
                self.start_node(index)
        self.wait_for_recovery()

    def start_node(self, index):
        self._run_on_node(index, "node", "start")

    def restart_node(self, index):
        self._run_on_node(index, "node", "restart")

    def stop_node(self, index):
        self._run_on_node(index, *get_forced_stop_arguments(local_cluster.WUTONG))

    def stop(self):
        pids = list(map(self.get_pid, filter(self.is_node_running, range(self.node_count))))
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

        def remove_mounts():
            for mount in self.mounts:
                run_wutong("umount", mount, check=False)
            return f"{self.directory}/" not in local_cluster.read_mount_table()

        wait_until(remove_mounts)
        wait_until(lambda: not any(map(is_process_running, pids)))
        for namespace in [self._switch, *self._namespaces]:
            namespace.close()

    def drop_packets(self, sources, destinations, min_size=0):
        """Silently drops what each node in `sources` sends to another in `destinations`, in
        packets of at least `min_size` bytes."""
        for index in destinations:
            hosts = ", ".join(get_host(source) for source in sources if source != index)
            self._namespaces[index].run_command("nft", "-f", "-", input=f"""
                add table ip faults
                add chain ip faults input {{ type filter hook input priority 0; }}
                add rule ip faults input ip saddr {{ {hosts} }} meta length >= {min_size} drop""")

    def add_input_rule(self, index, rule):
        """Applies the nftables `rule` to packets from other machines, until `heal_network`."""
        self._namespaces[index].run_command("nft", "-f", "-", input=f"""
            add table ip faults
            add chain ip faults input {{ type filter hook input priority 0; }}
            add rule ip faults input iifname eth0 {rule}""")

    def drop_new_connections(self, index):
        """The node keeps its connections, but opens and accepts none, so no relay can serve it."""
        self.add_input_rule(index, "tcp flags & syn == syn drop")

    @contextlib.contextmanager
    def limit_receive_rates(self, bytes_per_second):
        """The queues are short, so that heartbeats are not late."""
        ports = [("dev", f"port{namespace.pid}", "root") for namespace in self._namespaces]
        for port in ports:
            self._switch.run_command("tc", "qdisc", "add", *port, "tbf", "rate",
                                     f"{bytes_per_second}bps", "burst", "64k", "latency", "50ms")
        yield
        for port in ports:
            self._switch.run_command("tc", "qdisc", "delete", *port)

    def partition_nodes(self, first_side, second_side):
        self.drop_packets(first_side, second_side)
        self.drop_packets(second_side, first_side)

    def heal_network(self, destinations=None):
        """Stops dropping packets to the nodes in `destinations`, by default to all."""
        for index in range(self.node_count) if destinations is None else destinations:
            self._namespaces[index].run_command("nft", "flush", "ruleset")

    def _run_on_node(self, index, *arguments, input=None):
        return self._namespaces[index].run_command(
            local_cluster.WUTONG, *arguments, "--config", self.get_config_path(index), input=input)

    def _configure_node(self, index):
        options = ["--address", get_host(index), "--name", f"node{index}", "--disk-size",
                   self._disk_size, "--mount", self.mounts[index],
                   "--set", f"data_directory={self.get_data_directory(index)}",
                   "--set", f"runtime_directory={self.get_node_directory(index)}"]
        for setting in self._settings:
            if not setting[0].isdigit() or setting.startswith(f"{index}:"):
                options += ["--set", setting.removeprefix(f"{index}:")]
        if index == 0:
            self._run_on_node(0, "init", *options)
        else:
            self._run_on_node(index, "join", *options, input=self._run_on_node(0, "token"))
