"""Stands in for systemctl in a namespace: runs the package's own unit, with its own settings."""

import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).parents[2]
PID = Path("/var/tmp/pid")


def command() -> list[str]:
    settings = {"STATE_DIRECTORY": "/var/lib/lanternhall"}
    for folder in ROOT / "packaging/samples", Path("/etc/lanternhall"):
        settings |= dict(re.findall(r"^(\w+)=(.*)", (folder / "rendezvous.conf").read_text(), re.M))
    unit = (ROOT / "packaging/lanternhall-rendezvous.service").read_text().replace("\\\n", "")
    line = re.findall(r"^ExecStart=/usr/bin/(.*)", unit, re.M)[0]
    return re.sub(r"\$\{?(\w+)\}?", lambda name: settings[name[1]], line).split()


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


if __name__ == "__main__":
    if sys.argv[1:] == ["enable", "--now", "lanternhall-rendezvous"]:
        with open("/var/tmp/log", "ab") as log:
            server = subprocess.Popen(command(), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        PID.write_text(str(server.pid))
    else:
        assert sys.argv[1:] == ["disable", "--now", "lanternhall-rendezvous"]
        os.kill(pid := int(PID.read_text()), signal.SIGTERM)
        while is_running(pid):
            time.sleep(0.05)
