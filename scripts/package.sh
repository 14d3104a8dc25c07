#!/bin/bash
# Makes tideline_VERSION_ARCHITECTURE.deb in the folder $1, from the build in the folder $2. Called by
# `make package`.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022
build=${2:-build}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/debian/tideline
docs=$root/usr/share/doc/tideline

install -D "$build/bin/tideline" "$root/usr/bin/tideline"
strip --strip-debug "$root/usr/bin/tideline" # The names of functions stay, for reports of crashes.
install -D -m 644 -t "$root/lib/systemd/system" packaging/*.service
install -D -m 644 -t "$root/etc/tideline" packaging/node.toml.example
install -D -t "$root/DEBIAN" packaging/{postinst,prerm,postrm}
echo /etc/tideline/node.toml.example >"$root/DEBIAN/conffiles"
mkdir -p "$docs" "$root/usr/share/bash-completion/completions"
"$build/bin/tideline" completion bash >"$root/usr/share/bash-completion/completions/tideline"
for manual in README.md CHANGELOG.md docs; do
  if [[ -e $manual ]]; then cp -r --no-preserve=mode "$manual" "$docs"; fi
done

# dpkg-shlibdeps insists on a source package's control file.
touch "$work/debian/control"
libraries=$(cd "$work" && dpkg-shlibdeps -O debian/tideline/usr/bin/tideline)
version=$(sed -n 's/^CMAKE_PROJECT_VERSION:STATIC=//p' "$build/CMakeCache.txt")
architecture=$(dpkg --print-architecture)
sed -e "s/@VERSION@/$version/" -e "s/@ARCHITECTURE@/$architecture/" -e "s/@SIZE@/$(du -sk "$root" | cut -f1)/" \
  -e "s/@LIBRARIES@/${libraries#shlibs:Depends=}/" packaging/control >"$root/DEBIAN/control"
dpkg-deb --root-owner-group --build "$root" "${1:-.}/tideline_${version}_$architecture.deb"
