#!/bin/bash
# Installs node's PostgreSQL driver into .tools/node, for tests/clients. Debian's node-pg cannot be
# installed beside a Node.js from elsewhere, so this takes npm's.
set -euo pipefail
prefix=$(cd "$(dirname "$0")/.." && pwd)/.tools/node

[[ -d $prefix/node_modules/pg ]] && exit 0
command -v npm >/dev/null || "$(dirname "$0")/install.sh" node
mkdir -p "$prefix"
npm install --prefix "$prefix" --silent --ignore-scripts --no-audit --no-fund pg@8
