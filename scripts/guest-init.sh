#!/busybox sh
# shellcheck shell=dash
# The init process of the guest of run-on-debian-kernel.sh.
set -eu
/busybox mkdir -p /bin /host /disk /merged
/busybox --install -s /bin
export PATH=/usr/sbin:/usr/bin:/bin HOME=/root LANG=C.UTF-8

for module in /modules/*.ko; do insmod "$module"; done
mount -t devtmpfs devices /dev
mount -t 9p -o ro,trans=virtio,version=9p2000.L,cache=loose,msize=512000 host /host
mount -t ext4 -o noinit_itable /dev/vda /disk
mkdir /disk/upper /disk/work
mount -t overlay -o lowerdir=/host,upperdir=/disk/upper,workdir=/disk/work root /merged
mount -t devtmpfs devices /merged/dev
mount -t proc proc /merged/proc
mount -t sysfs sysfs /merged/sys
mkdir /dev/shm
mount -t tmpfs shm /merged/dev/shm
mount -t tmpfs run /merged/run
ln -s /proc/self/fd /dev/fd
cp /command /merged/run
ip link set lo up
# Under QEMU 7.2, a CPU can loop in an exception while the booting kernel patches its code.
for path in /merged/sys/devices/system/cpu/cpu[1-9]*/online; do echo 1 >"$path"; done

exit_status=0
chroot /merged bash -o pipefail -c 'bash /run/command </dev/null 2>&1 | cat' || exit_status=$?
printf %s "$exit_status" >/dev/ttyS1
poweroff -nf
