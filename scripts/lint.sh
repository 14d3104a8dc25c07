#!/bin/bash
# Runs every static check, or those named, and fails at the end if any did. Called by `make lint`.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
PATH=$PWD/.tools/bin:$PATH

# Runs a command on the project's files that match the patterns before "--".
on_files() {
  local patterns=()
  while [[ $1 != -- ]]; do patterns+=("$1") && shift; done
  shift
  git ls-files -z --cached --others --exclude-standard -- "${patterns[@]}" | xargs -0 -r "$@"
}

check() {
  case $1 in
    format) on_files '*.h' '*.cpp' -- clang-format-19 --dry-run -Werror ;;
    layers) /usr/bin/python3 scripts/check_layers.py && /usr/bin/python3 scripts/check_moving.py ;;
    types) /usr/bin/python3 scripts/check_types.py src tests bench ;;
    shell) on_files '*.sh' .ci/run 'packaging/post*' 'packaging/pre*' -- shellcheck ;;
    ruff) ruff check . ;;
    mypy) on_files '*.py' ':!tests/' -- mypy ;;
    tidy) on_files '*.cpp' -- /usr/bin/python3 scripts/tidy.py ;;
    *) echo "There is no check named $1" >&2 && false ;;
  esac
}

(($#)) || set -- format layers types shell ruff mypy tidy
failed=()
for name in "$@"; do
  echo "lint: $name"
  check "$name" || failed+=("$name")
done
if ((${#failed[@]})); then
  echo "lint failed: ${failed[*]}" >&2
  exit 1
fi
