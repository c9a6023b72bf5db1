#!/usr/bin/env bash
# Usage: build-optimized.sh
# Builds build-optimized/wutong with link-time and profile-guided optimization. The profile comes
# from an instrumented build that runs the standard benchmark on six local nodes. They run as root,
# through sudo if necessary. The program saves 4 to 15% of the CPU time of a publish, so use it where
# that matters. It is not the default, because CI does not test it. See
# journal/1602-profile-guided-build.md.
set -euo pipefail
cd "$(dirname "$0")/.."

as_root=()
((EUID == 0)) || as_root=(sudo)
instrumented=$PWD/build-instrumented/wutong
profile=$PWD/build-instrumented/wutong.profdata

# Usage: build_program DIRECTORY FLAGS [CMAKE_OPTION...]
build_program() {
  cmake --preset default --log-level=WARNING -B "$1" "-DCMAKE_CXX_FLAGS=$2" "${@:3}"
  cmake --build "$1" --target wutong
}

record_profile() (
  directory=$(mktemp -d /var/tmp/wutong-training-XXXXXX)
  run_wutong() { "${as_root[@]}" env "LLVM_PROFILE_FILE=$directory/%m.profraw" "$instrumented" "$@"; }
  trap 'run_wutong local down "$directory/cluster" &&
    "${as_root[@]}" rm -rf --one-file-system "$directory"' EXIT
  mounts=$(run_wutong local up "$directory/cluster" --nodes 6 --set disk_prewrite_size=0 | tail -n 1)
  run_wutong bench suite "$mounts" --seconds 2 --max-mib 256 >/dev/null
  # A node writes its counters when it exits, but `local down` kills it. The controllers keep running,
  # so that the others can leave the cluster.
  for index in 3 4 5; do
    run_wutong node stop --force --config "$directory/cluster/node/$index/wutong.toml"
  done
  "${as_root[@]}" llvm-profdata-19 merge --output="$profile" "$directory"/*.profraw
)

scripts/install-dependencies.sh build
build_program build-instrumented -fprofile-generate
record_profile
# The objects do not depend on the profile's time stamp.
rm -rf build-optimized
# Code that the benchmark does not run, such as a recovery, must not be optimized for size.
build_program build-optimized "-fprofile-use=$profile -mllvm=-pgso=false -Wno-backend-plugin \
-Wno-unused-command-line-argument" -DCMAKE_INTERPROCEDURAL_OPTIMIZATION=ON \
  "-DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=lld-19 -Wl,-mllvm,-pgso=false"
