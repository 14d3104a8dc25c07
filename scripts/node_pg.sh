#!/bin/bash
# Puts node's PostgreSQL driver into .tools/node, for tests/clients. It takes Debian's, except beside a
# Node.js from elsewhere, with which Debian's cannot be installed. Then it takes npm's.
#
# If npm fails this only says what is skipped, unless TIDELINE_REQUIRE_TOOLS is set.
set -euo pipefail
prefix=$(cd "$(dirname "$0")/.." && pwd)/.tools/node
debians=/usr/share/nodejs

[[ -d $prefix/node_modules/pg ]] && exit 0
mkdir -p "$prefix"
if ! command -v npm >/dev/null || [[ $(realpath "$(command -v npm)") == "$debians"/* ]]; then
  "$(dirname "$0")/install.sh" node
  ln -sfT "$debians" "$prefix/node_modules"
elif ! npm install --prefix "$prefix" --loglevel error --ignore-scripts --no-audit --no-fund pg@8; then
  echo "npm could not install pg, which the tests of that driver need." >&2
  [[ -z ${TIDELINE_REQUIRE_TOOLS:-} ]]
fi
