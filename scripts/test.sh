#!/usr/bin/env bash
# Usage: test.sh [--quick|--full]
# Installs the dependencies, builds, and runs lint and the tests. --full adds the reproductions of
# open bugs and those that have a quicker test, and selects the large size of each test. --quick
# omits the other builds and clang-tidy, and runs the first shard of each GoogleTest program and the
# basic tests on real mounts.
# The last line is "N passed, N failed, N skipped"; a lint check counts as one test.
set -euo pipefail
cd "$(dirname "$0")/.."

checks=(clang-format shellcheck flake8 mypy)
ctest_options=()
job_patterns=()
case "$*" in
  "") checks+=(clang-tidy) ;;
  --full)
    checks+=(clang-tidy)
    export WUTONG_FULL_SIZE=1
    ;;
  --quick)
    ctest_options=(--exclude-regex '_[1-9][0-9]*$')
    job_patterns=(test_{changes_by_peers,crashes,durability,fencing,file_locks,file_operations}.py
      test_{local_cluster,permissions,reading}.py)
    ;;
  *) echo "usage: $0 [--quick|--full]" >&2 && exit 2 ;;
esac

report_directory=$PWD/build/test-reports
passed_count=0
failed_count=0
skipped_count=0

# Usage: run_stage NAME COMMAND...
run_stage() {
  local name=$1 start_seconds=$SECONDS
  shift
  "$@"
  echo "$name: $((SECONDS - start_seconds)) s" >>"$report_directory/stage-times"
}

# Usage: run_check NAME COMMAND...
# Runs a command, and saves its exit code in $report_directory/NAME.exit-code.
run_check() {
  local name=$1 exit_code=0
  shift
  "$@" || exit_code=$?
  echo "$exit_code" >"$report_directory/$name.exit-code"
}

# Usage: count_suite_results NAME
# Adds up the JUnit reports in $report_directory/NAME.
count_suite_results() {
  local exit_code suite_passed_count suite_failed_count suite_skipped_count
  read -r exit_code <"$report_directory/$1.exit-code"
  read -r suite_passed_count suite_failed_count suite_skipped_count \
    < <(/usr/bin/python3 scripts/count_test_results.py "$report_directory/$1")
  # A program that crashes writes no report.
  if ((exit_code != 0 && suite_failed_count == 0)); then suite_failed_count=1; fi
  passed_count=$((passed_count + suite_passed_count))
  failed_count=$((failed_count + suite_failed_count))
  skipped_count=$((skipped_count + suite_skipped_count))
}

count_lint_results() {
  local check exit_code
  for check in "${checks[@]}"; do
    read -r exit_code <"$report_directory/$check.exit-code"
    if ((exit_code == 0)); then
      echo "$check: passed"
      passed_count=$((passed_count + 1))
    else
      cat "$report_directory/$check.log"
      echo "$check: FAILED"
      failed_count=$((failed_count + 1))
    fi
  done
}

build_with_thread_sanitizer() {
  cmake --preset thread --log-level=WARNING
  cmake --build build-thread --target threaded_programs
}

run_linters() {
  local check
  for check in "${checks[@]}"; do
    run_check "$check" scripts/lint.sh "$check" >"$report_directory/$check.log" 2>&1
  done
}

run_checks_without_mounts() {
  taskset --cpu-list --pid "$SPARE_CORES" "$BASHPID" >/dev/null
  run_stage "unit tests and simulation" run_check ctest \
    env GTEST_OUTPUT="xml:$report_directory/ctest/" ctest --test-dir build --parallel "$(nproc)" \
    --output-on-failure --no-tests=error "${ctest_options[@]}" >"$report_directory/ctest.log" 2>&1
  run_stage lint run_linters
}

rm -rf "$report_directory"
mkdir -p "$report_directory"/{ctest,mounts}
run_stage dependencies scripts/install-dependencies.sh test
# A starved node loses its lease, so the tests on real mounts leave a quarter of the cores to the
# other checks and to the real-time processes of tests/starved_caller.py.
read -r cluster_cores SPARE_CORES < <(/usr/bin/python3 -c 'import os
cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
count = len(cores) - len(cores) // 4
print(",".join(cores[:count]), ",".join(cores[count:] or cores))')
export SPARE_CORES CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1

run_stage build scripts/build.sh all
if [[ $* != --quick ]]; then
  run_stage "build of earlier releases" scripts/build-releases.sh
  run_stage "build with ThreadSanitizer" build_with_thread_sanitizer
fi

echo "The unit tests write to $report_directory/ctest.log."
run_checks_without_mounts &
[[ $SPARE_CORES != "$cluster_cores" ]] || wait
run_stage "tests on real mounts" run_check mounts taskset --cpu-list "$cluster_cores" \
  /usr/bin/python3 scripts/run_mount_tests.py "$report_directory/mounts" "${job_patterns[@]}"
wait

cat "$report_directory/ctest.log"
count_suite_results ctest
count_suite_results mounts
count_lint_results
cat "$report_directory/stage-times"
echo "total: $SECONDS s"
echo "$passed_count passed, $failed_count failed, $skipped_count skipped"
((failed_count == 0))
