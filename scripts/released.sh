#!/bin/bash
# Builds the last release from this repository's history, once, for the upgrade test. The program
# ends up as .cache/released/tideline. Without that history, as in a tarball, this only says so.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=abed9a619a708c88d267c4f8beb7359a42dc0a98 # 0.4.0
folder=.cache/released
[[ -x $folder/tideline && $(cat "$folder/commit" 2>/dev/null) == "$commit" ]] && exit 0
rm -rf "$folder"

if [[ ! -e .git ]] || ! git -c safe.directory="$PWD" cat-file -e "$commit^{commit}" 2>/dev/null; then
  echo "The upgrade test is skipped: it needs commit ${commit:0:7}, which is not in this copy's history." >&2
  exit 0
fi

mkdir -p "$folder/source"
git -c safe.directory="$PWD" archive "$commit" | tar -x -C "$folder/source"
if cmake -G Ninja -S "$folder/source" -B "$folder/source/build" &&
  ninja -C "$folder/source/build" -j "${JOBS:-$(scripts/jobs.sh)}" tideline; then
  mv "$folder/source/build/bin/tideline" "$folder/"
  echo "$commit" >"$folder/commit"
  rm -rf "$folder/source"
elif [[ -n ${TIDELINE_REQUIRE_TOOLS:-} ]]; then
  echo "The upgrade test is required, and commit ${commit:0:7} does not build." >&2
  exit 1
else
  echo "The upgrade test is skipped: commit ${commit:0:7} does not build." >&2
fi
