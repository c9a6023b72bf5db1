#!/usr/bin/env bash
# Usage: demo.sh [DIRECTORY]
# Builds Wutong, starts a cluster of four nodes in DIRECTORY (default build/demo), publishes frames
# from every node, verifies them on the others, and leaves the cluster running. The nodes run as root,
# through sudo if necessary.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
wutong=$root/build/wutong
directory=$(realpath -m "${1:-$root/build/demo}")

"$root/scripts/build.sh"

as_root=()
((EUID == 0)) || as_root=(sudo)

echo "== Starting four nodes in $directory"
mounts=$("${as_root[@]}" "$wutong" local up "$directory" --nodes 4 | tail -n 1)

echo "== Publishing frames into one directory from every node, and verifying them on the others"
"$wutong" bench publish --mounts "$mounts" --directories 1 --size 65536 --rename --seconds 2

echo "== Cluster status"
"$wutong" status "${mounts%%,*}"

cat <<EOF

Each of these is the same file system, mounted by a different node:
  ${mounts//,/$'\n  '}
Stop the cluster with:
  $(printf '%q ' "${as_root[@]}" "$wutong")local down $(printf '%q' "$directory")
EOF
