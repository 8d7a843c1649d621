"""The load of tabs plays whole meetings through TLS, and notices a log that the servers lost."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import BUILD, PROGRAM, ROOT, Loopback
from tests.web.test_entrances import issue


@pytest.mark.parametrize("loses_disk", [False, True])
def test_every_acknowledged_event_is_read_back_unless_it_was_lost(tmp_path: Path,
                                                                  loses_disk: bool) -> None:
    issue(tmp_path / "pem")
    with Loopback() as network:
        ip, page = network.add_host().ip, ROOT / "meet/page"

        def start_server() -> subprocess.Popen[bytes]:
            server = network.spawn([
                PROGRAM, "rendezvous", "--listen", f"{ip}:7100", "--http", f"{ip}:8080",
                "--https", f"{ip}:8443", "--certificate", tmp_path / "pem", "--page-dir", page,
                "--state-dir", tmp_path / "state", "--key-file", tmp_path / "key"],
                stdout=subprocess.PIPE)
            assert server.stdout and server.stdout.readline()
            return server

        server = start_server()
        load = network.spawn([BUILD / "tab_load", f"https://{ip}:8443", "--page-dir", page,
                              "--calls", 2, "--size", 3, "--arrive-s", 1, "--seconds", 20,
                              "--line-every-s", 0.5, "--patience-s", 15 if loses_disk else 60,
                              "--seed", 1], stdout=subprocess.PIPE)
        assert load.stdout
        lines = []
        for text in load.stdout:
            lines.append(json.loads(text))
            # The server dies before the logs are read back. It returns only once the members have
            # gone, or they would reopen their calls with every event.
            if loses_disk and len(lines) == 17:
                server.kill()
                server.wait()
                shutil.rmtree(tmp_path / "state")
            if server.returncode is not None and lines[-1].get("phase") == "reading":
                server = start_server()
        assert lines[16]["connected"] == 6 and lines[-1]["acknowledged"] > 6
        assert (lines[-1]["lost"] > 0, load.wait()) == (loses_disk, int(loses_disk))
