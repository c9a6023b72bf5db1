"""Steps that follow the loss of a group."""

import json

from operator_machines import Machine


def list_inode_replicas(machines: list[Machine], name: str) -> list[Machine]:
    output = machines[0].run_command("info", "--json", machines[0].mount / name, uses_config=False)
    replicas = json.loads(output)["inode_group"]["replicas"]
    names = [replica["node"] for replica in replicas if replica["state"] != "absent"]
    return [machine for machine in machines if machine.name in names]


def accept_loss(client: Machine, lost_machines: list[Machine]) -> str:
    """Follows docs/runbooks.md#lost-data, and returns the output of accept-loss."""
    output = client.run_command("accept-loss", "--delete-affected-files")
    for machine in lost_machines:
        client.run_command("node", "remove", machine.name)
    client.wait_for_health()
    return output
