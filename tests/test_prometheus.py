"""/metrics, and the files in packaging/monitoring with a real Prometheus."""

import json
import re
import socket
import subprocess
import urllib.parse
from pathlib import Path

import pytest

from http_client import send_request
from local_cluster import publish_files, wait_until

SOURCE_ROOT = Path(__file__).parents[1]
MONITORING_DIRECTORY = SOURCE_ROOT / "packaging/monitoring"


def list_queries_by_panel():
    panels = json.loads((MONITORING_DIRECTORY / "grafana-dashboard.json").read_text())["panels"]
    return [[target["expr"].replace("$__rate_interval", "1m") for target in panel["targets"]]
            for panel in panels]


class Prometheus:
    """Runs the packaged rules, with their `for` delays shortened to two seconds."""

    def __init__(self, directory, target_urls):
        rules = (MONITORING_DIRECTORY / "alerts.yml").read_text()
        (directory / "alerts.yml").write_text(re.sub(r"for: \w+", "for: 2s", rules))
        targets = [urllib.parse.urlsplit(url).netloc for url in target_urls]
        (directory / "prometheus.yml").write_text(json.dumps({
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{"job_name": "wutong", "static_configs": [{"targets": targets}]}]}))
        with socket.create_server((targets[0].split(":")[0], 0)) as probe:
            address = "{}:{}".format(*probe.getsockname())
        self.url = f"http://{address}/"
        self.process = subprocess.Popen(
            ["prometheus", f"--config.file={directory}/prometheus.yml",
             f"--storage.tsdb.path={directory}/data", f"--web.listen-address={address}"])

    def is_ready(self):
        try:
            return send_request(self.url, "/-/ready")[0] == 200
        except ConnectionRefusedError:
            return False

    def run_query(self, query):
        status, body = send_request(self.url, "/api/v1/query?query=" + urllib.parse.quote(query))
        assert status == 200, body
        return json.loads(body)["data"]["result"]

    def list_firing_alerts(self):
        return {(sample["metric"]["alertname"], sample["metric"].get("node"))
                for sample in self.run_query('ALERTS{alertstate="firing"}')}


@pytest.fixture
def prometheus(cluster, tmp_path):
    server = Prometheus(tmp_path, [cluster.get_web_url(index) for index in range(3)])
    try:
        wait_until(server.is_ready)
        yield server
    finally:
        server.process.terminate()
        server.process.wait()


def test_alerts_fire_when_node_is_killed_and_end_when_it_returns(cluster, prometheus):
    wait_until(lambda: len(prometheus.run_query("wutong_cluster_health == 0")) == 3)
    publish_files(cluster.mounts[0], "frame")
    wait_until(lambda: prometheus.run_query("rate(wutong_fuse_publishes_total[1m]) > 0"))
    empty_queries = [query for queries in list_queries_by_panel() for query in queries
                     if not prometheus.run_query(query)]
    assert empty_queries == ["topk(10, wutong_fuse_stalled_requests > 0)"]
    assert all(set(queries) - set(empty_queries) for queries in list_queries_by_panel())
    wait_until(lambda: prometheus.list_firing_alerts() == set())

    cluster.kill_nodes(2)
    expected_alerts = {("WutongNodeDown", "node2"), ("WutongClusterDegraded", None),
                       ("WutongControllerDown", None), ("WutongHealthWarning", None)}
    wait_until(lambda: prometheus.list_firing_alerts() == expected_alerts)
    cluster.start_node(2)
    wait_until(lambda: prometheus.list_firing_alerts() == set())

    cluster.kill_nodes(1, 2)
    expected_alerts = {("WutongClusterUnavailable", None), ("WutongNodeWithoutLease", None),
                       ("WutongRequestsStalled", None)}
    with subprocess.Popen(["mkdir", cluster.mounts[0] / "stalled"]) as caller:
        try:
            wait_until(lambda: prometheus.list_firing_alerts() >= expected_alerts)
        finally:
            caller.kill()
    wait_until(lambda: cluster.get_metrics(0)["fuse_stalled_requests"] == 0)


def test_every_warning_raises_an_alert(tmp_path):
    codes = {code for path in (SOURCE_ROOT / "src/service/monitor").glob("*_warnings.cc")
             for code in re.findall(r'"([A-Z]+(?:_[A-Z]+)+)"', path.read_text())}
    assert "DISK_FAILED" in codes
    # A controller exports these together with the warning.
    companions = {"NO_CONTROLLER": ("wutong_cluster_health", 2),
                  "GROUPS_UNAVAILABLE": ("wutong_cluster_health", 2),
                  "GROUPS_DEGRADED": ("wutong_cluster_health", 1),
                  "NODE_DOWN": ('wutong_cluster_node_up{node="node0"}', 0),
                  "NODE_SLOW": ('wutong_cluster_node_slow{node="node0",cause="cpu"}', 1),
                  "RECOVERY_PENDING": ("wutong_cluster_pending_recoveries", 1)}

    def make_test(code, is_alert_expected):
        values = {"wutong_cluster_health": 0, f'wutong_cluster_warning{{code="{code}"}}': 1}
        values.update([companions[code]] if code in companions else [])
        return {"name": code, "interval": "1m",
                "input_series": [{"series": series, "values": f"{value}+0x20"}
                                 for series, value in values.items()],
                "promql_expr_test": [{
                    "expr": 'count(ALERTS{alertstate="firing"})', "eval_time": "20m",
                    "exp_samples": [{"labels": "{}", "value": 1}] * is_alert_expected}]}

    (tmp_path / "test.yml").write_text(json.dumps({
        "rule_files": [str(MONITORING_DIRECTORY / "alerts.yml")],
        "tests": [make_test(code, code != "NODE_IN_MAINTENANCE") for code in sorted(codes)]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)


def test_metrics_are_well_formed_and_cover_rules_and_dashboard(cluster):
    publish_files(cluster.mounts[0], "frame", sizes=[10, 20, 30])
    text = send_request(cluster.get_web_url(0), "/metrics")[1]
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    subprocess.run(["promtool", "check", "config", MONITORING_DIRECTORY / "prometheus.yml"],
                   check=True)
    assert set(text.splitlines()) >= {
        "wutong_fuse_publishes_total 3", "wutong_fuse_written_bytes_total 60",
        'wutong_fuse_requests_total{opcode="create"} 3',
        'wutong_operation_duration_seconds_bucket{operation="close",le="+Inf"} 3'}

    exported_names = set(re.findall(r"^(?:# TYPE )?(wutong_\w+)", text, re.MULTILINE))
    for path in MONITORING_DIRECTORY.iterdir():
        assert set(re.findall(r"wutong_\w+", path.read_text())) <= exported_names


def test_every_catalogued_metric_is_set_by_the_source():
    """A catalogued metric is exported as 0, so a renamed one would go unnoticed otherwise."""
    catalog = SOURCE_ROOT / "src/service/monitor/metric_catalog.cc"
    names = re.findall(r'\{"(\w+)",', catalog.read_text())
    source = "".join(path.read_text() for path in SOURCE_ROOT.glob("src/**/*.[ch]*")
                     if path != catalog and "_test" not in path.name and path.name != "activity.cc")
    assert names and [name for name in names if f'"{name}"' not in source] == []
