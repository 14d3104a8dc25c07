#!/bin/bash
# Builds build-package/bin/tideline twice: first to count what bench/train.py makes it do, then guided by
# those counts. Called by `make package`. See journal/profile-guided-build.md.
set -euo pipefail
cd "$(dirname "$0")/.."
folder=build-package

build() {
  cmake -G Ninja -B $folder -DTIDELINE_PROFILE="$1"
  ninja -C $folder -j "${JOBS:-$(scripts/jobs.sh)}" tideline tideline-load
}
train() { TIDELINE_BIN=$PWD/$folder/bin /usr/bin/python3 bench/train.py; }

build generate
find $folder -name '*.gcda' -delete
train
build use
train # This time for its checks, on the program that is shipped.
