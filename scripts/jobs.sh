#!/bin/bash
# Prints how many compilers fit this machine or container: one a core, with 1.5 GiB for each.
# An argument says how many builds share the memory.
set -euo pipefail
cores=$(nproc)
bytes=$(($(awk '/^MemAvailable/ { print $2 }' /proc/meminfo) * 1024))
if [[ -r /sys/fs/cgroup/memory.max ]]; then
  limit=$(</sys/fs/cgroup/memory.max)
  if [[ $limit != max ]] && ((limit < bytes)); then bytes=$limit; fi
fi
fit=$((bytes / ${1:-1} / (1536 * 1024 * 1024)))
echo $((fit < 1 ? 1 : fit < cores ? fit : cores))
