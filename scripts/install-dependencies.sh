#!/usr/bin/env bash
# Usage: install-dependencies.sh [build|test]
# Installs the missing Debian 12 packages that building (default), or building and testing, needs.
set -euo pipefail

packages=(
  ccache clang-19 cmake dpkg-dev etcd-server file fuse3 libabsl-dev libboost1.81-dev libcli11-dev
  libcpp-httplib-dev libfmt-dev libfuse3-dev libgmock-dev libgtest-dev libisal-dev libjemalloc-dev
  librocksdb-dev libspdlog-dev libssl-dev libsystemd-dev libtomlplusplus-dev liburing-dev
  libseccomp-dev libxxhash-dev libzstd-dev lld-19 ninja-build nlohmann-json3-dev patchelf pkg-config
  libclang-rt-19-dev llvm-19
)
if [[ ${1:-build} == test ]]; then
  packages+=(
    clang-format-19 clang-tidy-22 flake8 mypy python3-matplotlib
    python3-pytest python3-pytest-xdist python3-seccomp shellcheck
    acl blender ctdb dbench ffmpeg fio git libpython3.11-testsuite openimageio-tools rsync stress-ng
    chromium chromium-driver prometheus python3-selenium
    busybox-static cpio e2fsprogs kmod python3-lmdb qemu-system-x86
    gcc gdb lib32gcc-12-dev libc6-dev-i386 python3-bsddb3 python3-tdb qemu-utils
    iproute2 logrotate man-db nftables openssl plocate strace systemd xz-utils
    libnfs-utils nfs-ganesha nfs-ganesha-vfs python3-samba rpcbind samba smbclient
  )
fi

missing_packages=()
for package in "${packages[@]}"; do
  if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
    missing_packages+=("$package")
  fi
done
((${#missing_packages[@]} > 0)) || exit 0

as_root=()
((EUID == 0)) || as_root=(sudo)

# Debian starts and enables these servers, some without authentication, but Wutong and its tests need
# only their programs. A unit that is already installed is left as it is.
units=(etcd.service)
if [[ ${1:-build} == test ]]; then
  units+=({nfs-ganesha,nfs-ganesha-lock,nmbd,prometheus,rpcbind,samba-ad-dc,smbd}.service
    nfs-client.target rpcbind.socket)
fi
for unit in "${units[@]}"; do
  if [[ ! -e /lib/systemd/system/$unit && ! -e /etc/systemd/system/$unit ]]; then
    "${as_root[@]}" mkdir -p /etc/systemd/system
    "${as_root[@]}" ln -s /dev/null "/etc/systemd/system/$unit"
    echo "Note: $unit is masked; to use it, run: systemctl unmask $unit"
  fi
done

"${as_root[@]}" apt-get -o DPkg::Lock::Timeout=600 update
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=600 install -y \
  --no-install-recommends "${missing_packages[@]}"
