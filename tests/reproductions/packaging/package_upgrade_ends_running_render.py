#!/usr/bin/python3
"""A render survives the upgrade of its node.

Trigger: the program is replaced, and `systemctl reload wutong` runs, while a process has a
locked file open. Control: neither happens.
"""

import search_path  # noqa: F401
from package_machines import IS_CONTROL, run_case

RENDER = """
exec 9> /shots/frame
flock 9
echo first >&9
%s
echo second >&9 && exec 9>&- && cat /shots/frame
"""
UPGRADE = """
cp /usr/bin/wutong /usr/bin/wutong.new
mv /usr/bin/wutong.new /usr/bin/wutong
systemctl reload wutong
wutong node wait
[ "$(readlink "/proc/$(systemctl show -P MainPID wutong)/exe")" = /usr/bin/wutong ]
systemctl list-units --type scope | grep -c 'FUSE connection aborter'
"""


def check_upgrade(farm):
    machines = farm.add_machines(3, farm.build_new_package())
    farm.create_cluster(machines)
    output = machines[2].run_script(RENDER % ("echo 1" if IS_CONTROL else UPGRADE), check=False)
    words = output.split()[-3:]
    return words == ["1", "first", "second"], "one aborter and both lines of the frame", words


run_case(check_upgrade)
