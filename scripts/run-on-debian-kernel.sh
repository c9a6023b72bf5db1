#!/usr/bin/env bash
# Usage: run-on-debian-kernel.sh [COMMAND [ARGUMENT...]]
# Runs a command as root under Debian 12's current kernel, in QEMU with software emulation, and
# exits with its status. The guest has a copy-on-write view of this machine's files, the same
# working directory and WUTONG* variables, and no network. The first run downloads the kernel;
# without COMMAND, that is all.
set -euo pipefail
script_directory=$(realpath "$(dirname "$0")")
package=$(apt-cache depends linux-image-amd64 | awk '$1 == "Depends:" { print $2 }')
release=${package#linux-image-}
cache_directory=$script_directory/../build/$package
PATH=$PATH:/usr/sbin

work_directory=$(mktemp -d /var/tmp/wutong-qemu-XXXXXX)
trap 'rm -rf "$work_directory"' EXIT

# Keeps the kernel and the modules that the guest needs. Installing the package would change how
# this machine boots.
extract_kernel() (
  cd "$work_directory"
  apt-get -qq -o APT::Sandbox::User=root download "$package"
  dpkg-deb --extract ./*.deb package
  depmod --basedir package "$release"
  mkdir -p kernel/modules "$(dirname "$cache_directory")"
  mv "package/boot/vmlinuz-$release" kernel/vmlinuz
  # The numbers give the load order.
  modprobe --dirname package --set-version "$release" --show-depends --all \
    virtio_pci virtio_blk 9pnet_virtio 9p crc32c_generic ext4 overlay fuse |
    awk '$1 == "insmod" && !seen[$2]++ { printf "%s kernel/modules/%03d.ko\n", $2, NR }' |
    xargs -L 1 cp
  rm -r package
  mv -T kernel "$cache_directory"
)

[[ -d $cache_directory ]] || extract_kernel
(($# > 0)) || exit 0

mkdir "$work_directory/initramfs"
{
  for name in "${!WUTONG@}"; do echo "export $name=${!name@Q}"; done
  echo "cd ${PWD@Q} && exec ${*@Q}"
} >"$work_directory/initramfs/command"
cd "$work_directory"
cp -r /bin/busybox "$cache_directory/modules" initramfs
cp "$script_directory/guest-init.sh" initramfs/init
(cd initramfs && find . | cpio --quiet --create --format=newc) >initramfs.cpio
mkfs.ext4 -q -E lazy_journal_init disk 16G >/dev/null

# In a starved guest, leases expire and etcd never starts. With autogroups, a nice value counts only
# within a session, and each node on this machine has its own. So QEMU gets one too, and then needs
# the parent-death signal to end with this script.
setsid setpriv --pdeathsig KILL nice -n -15 \
  sh -c '[ ! -e /proc/self/autogroup ] || echo -15 >/proc/self/autogroup; exec "$@"' - \
  qemu-system-x86_64 -accel tcg,thread=multi -cpu Westmere -smp 4 -m 3G -nodefaults \
  -no-reboot -display none -serial stdio -serial file:exit-status \
  -kernel "$cache_directory/vmlinuz" -initrd initramfs.cpio \
  -append 'console=ttyS0 quiet panic=-1 mitigations=off no_timer_check maxcpus=1' \
  -drive file=disk,if=virtio,format=raw,cache=unsafe \
  -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap </dev/null

if [[ ! -s exit-status ]]; then
  echo "the guest stopped before the command ended" >&2
  exit 1
fi
exit "$(<exit-status)"
