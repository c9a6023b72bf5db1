#!/bin/bash
# fstab works, and the helper refuses an option that it cannot apply.
#
# Trigger: the fstab entry has noauto,x-systemd.automount, and a program reads a file in the mount
# point. The case runs under the real systemd in the guest of scripts/run-on-debian-kernel.sh,
# because it needs autofs. A refused mount is accepted, provided that the node is not evicted.
# Control (--control): the entry has only _netdev.
set -u
PATH=$PATH:/usr/sbin
script_path=$(realpath "$0")

# systemd's start makes the kernel patch its code; see scripts/guest-init.sh.
set_other_cpus_online() {
  for path in /sys/devices/system/cpu/cpu[1-9]*/online; do echo "$1" > "$path" || exit; done
}

check_mount() {
  set_other_cpus_online 1
  wutong local up /srv/cluster --nodes 3 --disk-size 64M --set disk_prewrite_size=0 \
    --set uses_busy_polling=false || exit
  echo frame > /srv/cluster/mnt/0/frame
  wutong umount /srv/cluster/mnt/2
  systemctl start "$1" || exit
  echo "read: $(timeout -s KILL 18 cat /shots/frame 2>&1 || echo "exit status $?")" &
  local state='' deadline=$((SECONDS + 25))
  while [[ $state != down ]] && ((SECONDS < deadline)); do
    sleep 1
    state=$(timeout 10 wutong node list /srv/cluster/mnt/0 | awk '$1 == "node2" { print $3 }')
  done
  head -n 4 "/proc/$(cat /srv/cluster/node/2/pid)/stack"
  wait
  echo "result: $state"
}

# The guest's root is a copy-on-write view, which is discarded.
boot_systemd() {
  insmod "$1/autofs4.ko" || exit
  local options=noauto,_netdev,x-systemd.automount unit=shots.automount
  if [[ ${2:-} == --control ]]; then options=_netdev unit=shots.mount; fi
  cp "$1/wutong" /usr/bin/wutong
  install -m 755 packaging/mount.wutong /usr/sbin
  mkdir -p /shots /run/units
  echo "/srv/cluster/node/2/wutong.toml /shots wutong $options 0 0" > /etc/fstab
  /lib/systemd/system-generators/systemd-fstab-generator /run/units /run/units /run/units
  rm -rf /run/units/*.target.*
  cat > /run/units/case.service <<END
[Unit]
DefaultDependencies=no
[Service]
ExecStart=sh -c '$script_path --check $unit; touch /run/is-finished'
StandardOutput=file:/run/output
END
  set_other_cpus_online 0
  container=namespaces SYSTEMD_UNIT_PATH=/run/units SYSTEMD_GENERATOR_PATH=/nonexistent \
    unshare --pid --mount-proc --propagation private --kill-child \
    /lib/systemd/systemd --log-level err --unit case.service &> /run/systemd.log &
  for _ in {1..180}; do [[ -e /run/is-finished ]] || sleep 1; done
  cat /run/output || cat /run/systemd.log
}

case ${1:-} in
  --check) check_mount "$2"; exit ;;
  --guest) [[ -e /run/command ]] && boot_systemd "${@:2}"; exit ;;
esac

directory=$(mktemp -d /var/tmp/package-XXXXXX)
trap 'rm -rf "$directory"' EXIT
strip -o "$directory/wutong" build/wutong
(
  cd "$directory" || exit
  apt-get -qq -o APT::Sandbox::User=root download \
    "$(apt-cache depends linux-image-amd64 | awk '$1 == "Depends:" { print $2 }')"
  dpkg-deb --fsys-tarfile ./*.deb 2> /dev/null |
    tar -x --occurrence --wildcards --transform 's,.*/,,' '*/autofs4.ko'
)
output=$(timeout 220 scripts/run-on-debian-kernel.sh "$script_path" --guest "$directory" "$@" | tr -d '\r')
echo "$output"
result=$(sed -n 's/^result: //p' <<< "$output")
echo "expected the node to stay up during the read, got ${result:-no result from the guest}"
case $result in
  up) exit 0 ;;
  down) exit 1 ;;
  *) exit 2 ;;
esac
