#!/usr/bin/env bash
# Usage: package.sh
# Installs the dependencies, builds, and writes build/wutong_VERSION_ARCH.deb.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

scripts/build.sh
rm -f build/wutong_*.deb
(cd build && cpack)
ls build/wutong_*.deb
