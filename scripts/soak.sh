#!/usr/bin/env bash
# Usage: soak.sh [RUN_COUNT [PATTERN...]]
# Repeats the tests that race unseeded calls, 30 times by default, and counts the failures of each.
# Every failure is a bug. Needs the builds of scripts/test.sh. The logs stay in build/soak.
set -euo pipefail
cd "$(dirname "$0")/.."
run_count=${1:-30}
if [[ ! $run_count =~ ^[1-9][0-9]*$ ]]; then
  echo "RUN_COUNT must be a positive integer, not '$run_count'" >&2
  exit 2
fi
patterns=("${@:2}")
((${#patterns[@]} > 0)) || patterns=(test_data_races.py test_linearizability.py
  test_node_failures.py test_partitions.py test_rolling_upgrade.py test_stress_loops.py)

rm -rf build/soak
mkdir -p build/soak
failed_run_count=0
for ((index = 1; index <= run_count; ++index)); do
  /usr/bin/python3 scripts/run_mount_tests.py "build/soak/$index" "${patterns[@]}" |
    tee "build/soak/$index.log" || failed_run_count=$((failed_run_count + 1))
done
awk '$2 == "FAILED" { print $3 }' build/soak/*.log | sort | uniq --count
echo "$failed_run_count of $run_count runs failed"
((failed_run_count == 0))
