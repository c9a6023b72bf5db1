#!/usr/bin/env bash
# Usage: generate-man-page.sh PROGRAM
# Prints the man page, with the --help text of every command of PROGRAM.
set -euo pipefail
program=$1
# shellcheck source=completion.bash
source "$(dirname "$0")/completion.bash"

# Usage: print_commands [WORD...]
print_commands() {
  local name
  for name in $(_wutong_list_commands "$program" "$@"); do
    if [[ -n $(_wutong_list_commands "$program" "$@" "$name") ]]; then
      print_commands "$@" "$name"
      continue
    fi
    printf '.SS "%s"\n.nf\n' "wutong ${*:+$* }$name"
    "$program" "$@" "$name" --help | sed -e 's/^\(  .\{27\} \)\(.\{43,\}\)/\1\n      \2/' |
      fmt --split-only --width=72 | sed -e 's/ *$//; s/\\/\\e/g; s/-/\\-/g' -e "s/^[.']/\\\\\&&/"
    echo .fi
  done
}

cat <<END
.TH WUTONG 8 "$(date -u -d "@${SOURCE_DATE_EPOCH:-$(date +%s)}" +%F)" "$("$program" --version)"
END
cat <<'END'
.SH NAME
wutong, mount.wutong \- shared-disk cluster file system
.SH SYNOPSIS
.B wutong
.I command
.RI [ options ]
.br
.B mount \-t wutong
.I config-file directory
.SH DESCRIPTION
Wutong pools the disks of many machines into one file system.
A closed file is durable on two machines, and every machine can read it at once.
Each machine runs one node, as the service
.BR wutong.service .
.PP
As root on the first machine:
.PP
.nf
  wutong init \-\-address 10.0.0.1 \-\-disk /dev/nvme1n1 \-\-mount /farm
  systemctl start wutong
  (umask 077; wutong token > token.txt)
.fi
.PP
On each other machine:
.PP
.nf
  wutong join \-\-disk /dev/nvme1n1 \-\-mount /farm < token.txt
  systemctl start wutong
.fi
.PP
Instead of \-\-mount, a line in
.BR fstab (5)
can name the mount point:
.PP
.nf
  /etc/wutong/wutong.toml /farm wutong _netdev 0 0
.fi
.SH COMMANDS
END
print_commands
cat <<'END'
.SH EXIT STATUS
0 on success, 1 on failure, 2 on a usage error.
3 if node run or local down has stopped without saving the writes to open files.
.SH FILES
.TP
.I /etc/wutong/wutong.toml
The node's configuration.
.TP
.I /etc/wutong/credentials
The node's private key.
.TP
.I /var/lib/wutong
The list of disks, the cluster map and a controller's etcd data.
.TP
.I /usr/share/doc/wutong
The manual; start with deployment.md and runbooks.md.
.SH SEE ALSO
.BR fstab (5),
.BR journalctl (1),
.BR systemctl (1)
END
