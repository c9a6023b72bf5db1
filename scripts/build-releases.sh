#!/usr/bin/env bash
# Usage: build-releases.sh
# Builds the releases that the tests of upgrades run, from the git history, as build/wutong-VERSION.
set -euo pipefail
cd "$(dirname "$0")/.."

# Usage: build_release VERSION COMMIT
build_release() (
  program=$PWD/build/wutong-$1
  [[ ! -x $program ]] || exit 0
  if ! git cat-file -e "$2^{commit}"; then
    echo "This checkout lacks commit $2, so the tests that need release $1 are skipped."
    exit 0
  fi
  source_directory=$(mktemp -d /var/tmp/wutong-release-XXXXXX)
  trap 'rm -rf "$source_directory"' EXIT
  git archive "$2" | tar --extract --directory "$source_directory"
  cd "$source_directory"
  export CCACHE_BASEDIR=$source_directory CCACHE_NOHASHDIR=1
  cmake --preset default --log-level=WARNING
  cmake --build build --target wutong
  install -D build/wutong "$program"
)

build_release 0.1.0 e5a90b0
build_release 0.2.1 0870ca8
build_release 0.3.0 c914c94
