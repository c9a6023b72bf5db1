#!/usr/bin/env bash
# Usage: package.sh
# Installs the dependencies, builds, and writes build/wutong_VERSION_ARCH.deb and
# build/wutong-VERSION-linux-ARCH.tar.gz.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

scripts/build.sh
rm -f build/wutong_*.deb build/wutong-*.tar.gz
(cd build && cpack)
ls build/wutong_*.deb
scripts/make-archive.sh build build
