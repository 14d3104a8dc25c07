#!/bin/bash
# Builds the last release from this repository's history, once, for the upgrade tests. It ends up as
# .cache/released/VERSION/tideline. Without that history, as in a tarball, this only says so.
# Name earlier releases to build those instead, as tests/support/samples.py needs to make a sample.
set -euo pipefail
cd "$(dirname "$0")/.."

do_without() {
  if [[ -n ${TIDELINE_REQUIRE_TOOLS:-} ]]; then
    echo "The upgrade tests are required, and $1." >&2
    exit 1
  fi
  echo "Some upgrade tests are skipped: $1." >&2
}

build_release() {
  local folder=.cache/released/$1 commit=$2
  [[ -x $folder/tideline ]] && return
  # All of a user's clones share the program. One that has lost a library to an upgrade is built again.
  local kept=${XDG_CACHE_HOME:-$HOME/.cache}/tideline/released/$commit
  "$kept" --version &>/dev/null && install -D "$kept" "$folder/tideline" && return
  if [[ ! -e .git ]] || ! git -c safe.directory="$PWD" cat-file -e "$commit^{commit}" 2>/dev/null; then
    do_without "commit ${commit:0:7} is not in this copy's history"
    return
  fi

  rm -rf "$folder" && mkdir -p "$folder/source"
  git -c safe.directory="$PWD" archive "$commit" | tar -x -C "$folder/source"
  if cmake -G Ninja -S "$folder/source" -B "$folder/source/build" \
    -DCMAKE_PROJECT_INCLUDE="$PWD/cmake/batches.cmake" &&
    ninja -C "$folder/source/build" -j "${JOBS:-$(scripts/jobs.sh)}" tideline; then
    mv "$folder/source/build/bin/tideline" "$folder/"
    rm -rf "$folder/source"
    install -D "$folder/tideline" "$kept.$$" && mv "$kept.$$" "$kept"
  else
    do_without "commit ${commit:0:7} does not build"
  fi
}

declare -A commits=(
  [0.4.0]=abed9a619a708c88d267c4f8beb7359a42dc0a98
  [0.5.0]=e55da5e9597f24accc809ab8f04e32d8a16131fa
  [0.6.0]=597764ff70dda1b43ff66dd12e4562fc5e354325
)
for release in "${@:-0.6.0}"; do
  build_release "$release" "${commits[$release]:?is no release that this script knows}"
done
