#!/bin/bash
# Installs the named programs that Debian 12 lacks, from conda-forge into .tools/. The Makefile puts
# .tools/bin on PATH, and names PostgreSQL 18's folder in TIDELINE_PG_BIN.
#
# Without micromamba this only says what is skipped, unless TIDELINE_REQUIRE_TOOLS is set.
set -euo pipefail
tools=$(cd "$(dirname "$0")/.." && pwd)/.tools

for program in "$@"; do
  [[ -x $tools/bin/$program ]] && continue
  case $program in
    postgres) package=postgresql=18 ;;
    minio) package=minio-server ;;
    *) package=$program ;;
  esac
  if command -v micromamba >/dev/null && micromamba create -y -q -p "$tools/$program" -c conda-forge "$package"; then
    mkdir -p "$tools/bin"
    ln -sf "../$program/bin/$program" "$tools/bin/"
  elif [[ -n ${TIDELINE_REQUIRE_TOOLS:-} ]]; then
    echo "$package is required, and comes from conda-forge. Check that micromamba is installed and works." >&2
    exit 1
  else
    echo "What needs $package is skipped. It comes from conda-forge: install micromamba to get it." >&2
  fi
done
