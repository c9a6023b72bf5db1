#!/usr/bin/env bash
# Usage: fuzz.sh [SECONDS [TARGET...]]
# Runs libFuzzer with the sanitizers on each target of src/testing/fuzz/fuzz_targets.h, in parallel, for
# SECONDS (default 180). The corpus, log and failing inputs are in build-sanitize/fuzz/TARGET.
set -euo pipefail
cd "$(dirname "$0")/.."

seconds=${1:-180}
targets=("${@:2}")
if ((${#targets[@]} == 0)); then
  mapfile -t targets < <(sed -n 's/^ *{"\([a-z_]*\)", Fuzz.*/\1/p' src/testing/fuzz/fuzz_targets.h)
fi

scripts/install-dependencies.sh test
cmake --preset sanitize --log-level=WARNING
cmake --build build-sanitize --target wutong_fuzzer

declare -A pids
for target in "${targets[@]}"; do
  directory=build-sanitize/fuzz/$target
  mkdir -p "$directory/corpus"
  WUTONG_FUZZ_TARGET=$target build-sanitize/wutong_fuzzer -max_total_time="$seconds" -timeout=60 \
    -max_len=1024 -len_control=0 -artifact_prefix="$directory/" "$directory/corpus" \
    >"$directory/log" 2>&1 &
  pids[$target]=$!
done

exit_code=0
for target in "${targets[@]}"; do
  wait "${pids[$target]}" || exit_code=1
  echo "$target: $(tail -n 1 "build-sanitize/fuzz/$target/log")"
done
exit "$exit_code"
