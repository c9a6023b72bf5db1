#!/usr/bin/env bash
# Usage: build-old-release.sh
# Builds release 0.1.0 from the git history as build/wutong-0.1.0, for the tests of upgrades.
set -euo pipefail
cd "$(dirname "$0")/.."
commit=e5a90b0
program=$PWD/build/wutong-0.1.0

[[ ! -x $program ]] || exit 0
if ! git cat-file -e "$commit^{commit}"; then
  echo "This checkout lacks commit $commit, so the tests that need release 0.1.0 are skipped."
  exit 0
fi
source_directory=$(mktemp -d /var/tmp/wutong-release-XXXXXX)
trap 'rm -rf "$source_directory"' EXIT
git archive "$commit" | tar --extract --directory "$source_directory"
cd "$source_directory"
cmake --preset default --log-level=WARNING
cmake --build build --target wutong
install -D build/wutong "$program"
