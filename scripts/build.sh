#!/usr/bin/env bash
# Usage: build.sh [TARGET...]
# Installs the dependencies and builds the optimized build/wutong, or the given targets.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-dependencies.sh build
cmake --preset default --log-level=WARNING
cmake --build build --target "${@:-wutong}"
