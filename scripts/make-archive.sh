#!/usr/bin/env bash
# Usage: make-archive.sh BUILD_DIRECTORY OUTPUT_DIRECTORY
# Writes wutong-VERSION-linux-ARCH.tar.gz, which unpacks into / and has etcd and all libraries.
set -euo pipefail
(($# == 2)) || { echo "usage: $0 BUILD_DIRECTORY OUTPUT_DIRECTORY" >&2 && exit 2; }
umask 022

private_directory=/usr/libexec/wutong
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
license_directory=$root/usr/share/doc/wutong/bundled

# Usage: bundle_file PATH
# Copies a file of a Debian package, with that package's license and source version.
bundle_file() {
  local real_path package
  real_path=$(realpath "$1")
  install -D "$real_path" "$root$private_directory/${1##*/}"
  # dpkg records many files of /usr/lib under /lib.
  package=$(dpkg-query --search "*${real_path#/usr}" | cut -d : -f 1)
  install -D -m 644 "/usr/share/doc/$package/copyright" "$license_directory/$package.copyright"
  # shellcheck disable=SC2016  # These are fields of dpkg-query.
  dpkg-query --show --showformat '${source:Package} ${source:Version}\n' "$package" \
    >>"$license_directory/debian-sources"
}

DESTDIR=$root cmake --install "$1" --prefix /usr --strip >/dev/null
DESTDIR=$root cmake --install "$1" --component system >/dev/null
version=$("$root/usr/bin/wutong" --version)
loader=$(patchelf --print-interpreter "$root/usr/bin/wutong")
bundle_file /usr/bin/etcd
programs=("$root/usr/bin/wutong" "$root$private_directory/etcd")
ldd "${programs[@]}" | awk '$2 == "=>" { print $3 }' | sort -u >"$root/libraries"
while read -r library; do bundle_file "$library"; done <"$root/libraries"
bundle_file "$loader"
sort -u -o "$license_directory/debian-sources"{,}

# The loader must match the C library. Unlike RUNPATH, RPATH also applies to a library's libraries.
for program in "${programs[@]}"; do
  patchelf --set-interpreter "$private_directory/${loader##*/}" "$program"
  patchelf --force-rpath --set-rpath "$private_directory" "$program"
done

# Without entries for the system's directories, unpacking leaves their modes and links as they are.
archive=$(realpath "$2")/${version/ /-}-linux-$(uname -m).tar.gz
(cd "$root" && find etc usr \( -type d -name wutong -print -prune \) -o -not -type d -print | sort |
  tar --create --gzip --owner=0 --group=0 --file "$archive" --files-from -)
echo "$archive"
