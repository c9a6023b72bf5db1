#!/usr/bin/env bash
# Usage: lint.sh CHECK
# Runs one of clang-format, clang-tidy, shellcheck, flake8 and mypy on every file that it applies
# to. clang-tidy needs a configured build directory.
set -euo pipefail
cd "$(dirname "$0")/.."

list_files() {
  find . \( -path './build*' -o -name .git \) -prune -o -type f "$@" -print | sort
}

case ${1:-} in
  clang-format)
    list_files \( -name '*.cc' -o -name '*.h' \) | xargs clang-format-19 --dry-run --Werror
    ;;
  clang-tidy)
    # Unlike version 19, this one skips system headers, and so takes a third of the time.
    list_files -name '*.cc' | xargs -n 1 -P "$(nproc)" clang-tidy-22 -p build --quiet \
      --extra-arg=-fno-caret-diagnostics
    ;;
  shellcheck)
    { list_files -name '*.sh'; list_files -exec grep -qIz '^#!.\{0,16\}[/ ]\(ba\)\?sh\b' {} \; ; } |
      sort -u | xargs shellcheck --external-sources --source-path=SCRIPTDIR
    ;;
  flake8)
    list_files -name '*.py' | xargs /usr/bin/python3 -m flake8 --max-line-length=100
    ;;
  mypy)
    list_files -name '*.py' -not -path './tests/*' | xargs -r /usr/bin/python3 -m mypy --strict
    ;;
  *)
    echo "usage: $0 clang-format|clang-tidy|shellcheck|flake8|mypy" >&2
    exit 2
    ;;
esac
