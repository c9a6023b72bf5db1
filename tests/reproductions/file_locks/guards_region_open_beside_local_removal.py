#!/usr/bin/python3
"""An open of __db.001 gives ENOLCK although only one node uses its directory.

Trigger (no fault): another process on that node removes the file, as Berkeley DB's recovery does.
Control: the file has another name.
"""

import search_path  # noqa: F401
from known_support import IS_CONTROL, Program, Verdict, run_case

OPEN_FILE = """
errors, deadline = [], time.monotonic() + 15
while time.monotonic() < deadline and not errors:
    try:
        os.close(os.open(path, os.O_RDWR | os.O_CREAT))
    except OSError as error:
        errors.append(errno.errorcode[error.errno])
"""


def check_opens(cluster):
    path = cluster.mounts[0] / ("data.001" if IS_CONTROL else "__db.001")
    opener, remover = Program(path=path), Program(path=path)
    remover.send_source("while True: path.unlink(missing_ok=True)")
    opener.run_source(OPEN_FILE)
    errors = opener.run_source("errors")
    return Verdict(not errors, "no error", errors or "none")


run_case(check_opens)
