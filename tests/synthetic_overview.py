"""Serves the web page with the status of a synthetic cluster of 600 nodes."""

import json
import random
import time
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

WEB_DIRECTORY = Path(__file__).parents[1] / "src/service/monitor/web"
NODE_COUNT = 600
DOWN_NODE_IDS = {57, 341, 342, 343}
SHOW_PATH = "/projects/feature-film/sequences/harbour-at-night/lighting/renders/v014/shots"
TIB = 1 << 40


def make_node(node_id, has_racks):
    generator = random.Random(node_id)
    name = f"render{node_id:03}"
    is_resyncing = node_id % 37 == 5
    usage = {"capacity_bytes": 2 * TIB,
             "used_bytes": int(2 * TIB * (0.9 if node_id == 222 else generator.uniform(0.3, 0.7)))}
    return {"id": node_id, "name": name, "address": f"10.0.{node_id // 40}.{node_id % 40}:7400",
            "failure_domain": f"rack{node_id // 40 + 1}" if has_racks else name,
            "state": ("down" if node_id in DOWN_NODE_IDS
                      else "unresponsive" if node_id == 488 else "up"),
            "is_controller": node_id in (0, 200, 400), "is_draining": node_id == 130,
            "has_disk": True, "disks": [usage], **usage,
            "replica_count": 32, "incomplete_replica_count": 2 * is_resyncing,
            "resync": {"replica_count": 2 * is_resyncing,
                       "remaining_bytes": is_resyncing * TIB // 16}}


def make_activity(nodes):
    load = random.uniform(0.85, 1.15)
    operations = ["lookup", "getattr", "open", "create", "read", "write", "close", "fsync",
                  "rename", "remove", "mkdir", "readdir"]
    return {
        "time_milliseconds": int(time.time() * 1000),
        "per_second": {"requests": 96e3 * load, "publishes": 12e3 * load, "calls": 41e3 * load,
                       "read_bytes": 21e9 * random.uniform(0.7, 1.2), "written_bytes": 6e9 * load,
                       "flushes": 23e3 * load, "cpu_microseconds": 9e6 * load},
        "operations": {name: {"per_second": 24e3 * load / (index + 1),
                              "p50_seconds": 1e-4 * (index + 1) * load,
                              "p99_seconds": 1e-3 * (index + 1) * random.uniform(0.6, 3)}
                       for index, name in enumerate(operations)},
        "directories": [{"inode": str(index), "path": f"{SHOW_PATH}/{10 * index:03}/beauty",
                         "requests_per_second": 30e3 * load / index, "node_count": 580 // index}
                        for index in range(1, 11)],
        "nodes": [{"id": node["id"], "requests_per_second": random.expovariate(1 / 160),
                   "stalled_request_count": 3 * (node["id"] == 91)}
                  for node in nodes if node["state"] == "up"]}


def make_overview(has_racks):
    nodes = [make_node(node_id, has_racks) for node_id in range(NODE_COUNT)]
    used_bytes = sum(node["used_bytes"] for node in nodes) // 2
    status = {
        "health": "degraded", "replica_count": 2, "capacity_bytes": NODE_COUNT * TIB,
        "used_bytes": used_bytes, "available_bytes": NODE_COUNT * TIB * 95 // 100 - used_bytes,
        "group_count": 9600, "degraded_group_count": 128, "unavailable_groups": [], "nodes": nodes,
        "resync": {"copied_bytes": 3 * TIB // 2, "remaining_bytes": TIB, "replica_count": 34,
                   "bytes_per_second": 1 << 31, "remaining_seconds": 512},
        "warnings": [{"code": "NODE_DOWN", "severity": "warning",
                      "detail": "down: 4 nodes (render057, render341, render342, render343)",
                      "remedy": "start it, or delete it with 'wutong node remove NAME'"}]}
    return {"node": "render000", "status": status, "activity": make_activity(nodes)}


def create_server(has_racks):
    class Handler(SimpleHTTPRequestHandler):
        def do_GET(self):
            if self.path != "/api/overview":
                return super().do_GET()
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(make_overview(has_racks)).encode())

    return ThreadingHTTPServer(("127.0.0.1", 0),
                               lambda *arguments: Handler(*arguments, directory=WEB_DIRECTORY))
