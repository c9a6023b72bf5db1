#!/usr/bin/env bash
# Usage: test.sh
# Installs the dependencies, builds, and runs lint and every test. The last line is
# "N passed, N failed"; a lint check counts as one test.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-dependencies.sh test
scripts/build.sh all
scripts/build-old-release.sh

report_directory=$PWD/build/test-reports
rm -rf "$report_directory"
mkdir -p "$report_directory"
passed_count=0
failed_count=0

declare -A lint_pids
for check in clang-format clang-tidy shellcheck flake8 mypy; do
  nice scripts/lint.sh "$check" >"$report_directory/$check.log" 2>&1 &
  lint_pids[$check]=$!
done

# Usage: run_suite NAME COMMAND...
# Runs a command that writes JUnit reports into $report_directory/NAME, and adds up its results.
run_suite() {
  local name=$1 exit_code=0 suite_passed_count suite_failed_count
  shift
  mkdir "$report_directory/$name"
  "$@" || exit_code=$?
  read -r suite_passed_count suite_failed_count \
    < <(/usr/bin/python3 scripts/count_test_results.py "$report_directory/$name")
  # A program that crashes writes no report.
  if ((exit_code != 0 && suite_failed_count == 0)); then suite_failed_count=1; fi
  passed_count=$((passed_count + suite_passed_count))
  failed_count=$((failed_count + suite_failed_count))
}

run_suite ctest env GTEST_OUTPUT="xml:$report_directory/ctest/" \
  ctest --test-dir build --parallel "$(nproc)" --output-on-failure --no-tests=error

# The tests on real mounts run alone, because a starved node loses its lease.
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

# Each test has its own cluster and addresses. Four cores for each keep its nodes from starving.
run_suite pytest /usr/bin/python3 -m pytest tests -rsf --numprocesses=$(($(nproc) / 4)) \
  --ignore=tests/reproductions --dist=loadfile --durations=10 \
  --junitxml="$report_directory/pytest/all.xml"

run_suite reproductions /usr/bin/python3 -m pytest tests/reproductions -rsf \
  --junitxml="$report_directory/reproductions/all.xml"

echo "$passed_count passed, $failed_count failed"
((failed_count == 0))
