#!/usr/bin/env bash
# Usage: campaign.sh run [--seconds 240] [--nodes 6] | --help
# Checks the promises of docs/promises.md on real mounts under random faults. Needs build/wutong.
set -euo pipefail
PYTHONPATH=$(dirname "$0")/../tests exec /usr/bin/python3 -m campaign "$@"
