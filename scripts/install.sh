#!/bin/bash
# Installs what is missing from the named groups of packages.txt.
set -euo pipefail

missing=()
for group in "$@"; do
  while read -r package; do
    status=$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $status == installed ]] || missing+=("$package")
  done < <(awk -v wanted="[$group]" '/^\[/ { inside = $1 == wanted; next } inside && /^[a-z]/ { print $1 }' \
    "$(dirname "$0")/packages.txt")
done
((${#missing[@]})) || exit 0

if ! command -v apt-get >/dev/null; then
  echo "This is not Debian, so nothing was installed. The equivalents of these are needed: ${missing[*]}" >&2
  exit 0
fi
if ((EUID != 0)); then
  command -v sudo >/dev/null && exec sudo "$0" "$@"
  echo "Packages are missing and there is no sudo. As root, run: apt-get install ${missing[*]}" >&2
  exit 1
fi

echo "Installing ${missing[*]}"
# Only the programs of etcd, PostgreSQL, PgBouncer and Prometheus are needed, so keep their packages from starting servers.
policy=/usr/sbin/policy-rc.d
if [[ ! -e $policy ]]; then
  trap 'rm -f "$policy"' EXIT
  printf '#!/bin/sh\nexit 101\n' >"$policy"
  chmod +x "$policy"
fi
export DEBIAN_FRONTEND=noninteractive
apt-get update -qq
apt-get install -y -qq --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing[@]}"
for package in "${missing[@]}"; do
  case $package in
    etcd-server) systemctl disable etcd 2>/dev/null || true ;;
    pgbouncer | prometheus*) systemctl disable "$package" 2>/dev/null || true ;;
    postgresql-15) echo manual >/etc/postgresql/15/main/start.conf || true ;;
  esac
done
