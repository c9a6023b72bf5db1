#!/usr/bin/env bash
# Usage: test.sh [--full]
# Installs the dependencies, builds, and runs lint and the tests. --full adds the reproductions of
# open bugs and those that have a quicker test, and selects the large size of each test.
# The last line is "N passed, N failed, N skipped"; a lint check counts as one test.
set -euo pipefail
cd "$(dirname "$0")/.."
case "$*" in
  "") ;;
  --full) export WUTONG_FULL_SIZE=1 ;;
  *) echo "usage: $0 [--full]" >&2 && exit 2 ;;
esac

report_directory=$PWD/build/test-reports
passed_count=0
failed_count=0
skipped_count=0
stage_times=()
declare -A lint_pids

# Usage: run_stage NAME COMMAND...
run_stage() {
  local name=$1 start_seconds=$SECONDS
  shift
  "$@"
  stage_times+=("$name: $((SECONDS - start_seconds)) s")
}

# Usage: run_suite NAME COMMAND...
# Runs a command that writes JUnit reports into $report_directory/NAME, and adds up its results.
run_suite() {
  local name=$1 exit_code=0 suite_passed_count suite_failed_count suite_skipped_count
  shift
  mkdir "$report_directory/$name"
  "$@" || exit_code=$?
  read -r suite_passed_count suite_failed_count suite_skipped_count \
    < <(/usr/bin/python3 scripts/count_test_results.py "$report_directory/$name")
  # A program that crashes writes no report.
  if ((exit_code != 0 && suite_failed_count == 0)); then suite_failed_count=1; fi
  passed_count=$((passed_count + suite_passed_count))
  failed_count=$((failed_count + suite_failed_count))
  skipped_count=$((skipped_count + suite_skipped_count))
}

build_with_thread_sanitizer() {
  cmake --preset thread --log-level=WARNING
  cmake --build build-thread --target threaded_programs
}

start_linters() {
  for check in clang-format clang-tidy shellcheck flake8 mypy; do
    taskset --cpu-list "$SPARE_CORES" scripts/lint.sh "$check" \
      >"$report_directory/$check.log" 2>&1 &
    lint_pids[$check]=$!
  done
}

wait_for_linters() {
  for check in "${!lint_pids[@]}"; do
    if wait "${lint_pids[$check]}"; then
      echo "$check: passed"
      passed_count=$((passed_count + 1))
    else
      cat "$report_directory/$check.log"
      echo "$check: FAILED"
      failed_count=$((failed_count + 1))
    fi
  done
}

run_stage dependencies scripts/install-dependencies.sh test
# A starved node loses its lease, so the tests on real mounts leave a quarter of the cores to the
# linters and to the real-time processes of tests/starved_caller.py.
read -r cluster_cores SPARE_CORES < <(/usr/bin/python3 -c 'import os
cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
count = len(cores) - len(cores) // 4
print(",".join(cores[:count]), ",".join(cores[count:] or cores))')
export SPARE_CORES CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1

run_stage build scripts/build.sh all
run_stage "build of earlier releases" scripts/build-releases.sh
run_stage "build with ThreadSanitizer" build_with_thread_sanitizer
rm -rf "$report_directory"
mkdir -p "$report_directory"

run_stage "unit tests and simulation" run_suite ctest \
  env GTEST_OUTPUT="xml:$report_directory/ctest/" \
  ctest --test-dir build --parallel "$(nproc)" --output-on-failure --no-tests=error
start_linters
[[ $SPARE_CORES != "$cluster_cores" ]] || run_stage lint wait_for_linters
run_stage "tests on real mounts" run_suite mounts taskset --cpu-list "$cluster_cores" \
  /usr/bin/python3 scripts/run_mount_tests.py "$report_directory/mounts"
[[ $SPARE_CORES == "$cluster_cores" ]] || run_stage "rest of lint" wait_for_linters

printf '%s\n' "${stage_times[@]}" "total: $SECONDS s"
echo "$passed_count passed, $failed_count failed, $skipped_count skipped"
((failed_count == 0))
