"""The load of tabs plays whole meetings through TLS, and tells a lost log from a late one."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import BUILD, PROGRAM, ROOT, Loopback
from tests.web.test_entrances import issue


@pytest.mark.parametrize("fate", ["read", "lost", "unread"])
def test_every_acknowledged_event_is_read_back_unless_it_was_lost(tmp_path: Path,
                                                                  fate: str) -> None:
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
        command = [BUILD / "tab_load", f"https://{ip}:8443", "--page-dir", page, "--arrive-s", 1]
        load = network.spawn([*command, "--calls", 2, "--size", 3, "--seconds", 20, "--seed", 1,
                              "--line-every-s", 0.5, "--patience-s", 3 if fate == "unread" else 60],
                             stdout=subprocess.PIPE)
        assert load.stdout
        lines = []
        for text in load.stdout:
            lines.append(json.loads(text))
            # The server dies before the logs are read back. It returns only once the members have
            # gone, or they would reopen their calls with every event.
            if fate != "read" and len(lines) == 17:
                server.kill()
                server.wait()
            if fate == "lost" and server.returncode and lines[-1].get("phase") == "reading":
                shutil.rmtree(tmp_path / "state")
                server = start_server()
        verdict = lines[-1]
        assert lines[16]["connected"] == 6 and verdict["acknowledged"] > 6
        assert (verdict["lost"] > 0, verdict["unread"] > 0) == (fate == "lost", fate == "unread")
        assert load.wait() == int(fate != "read")
        failures = [line for line in lines if "outcome" in line]
        assert [each["outcome"] for each in failures] == [fate] * 2 * (fate != "read")
        assert sum(len(each["indexes"]) for each in failures) == verdict["lost"] + verdict["unread"]
        if fate == "unread":
            start_server()
            (tmp_path / "output").write_text("\n".join(map(json.dumps, lines)))
            again = network.spawn([*command, "--seconds", 0, "--read-again", tmp_path / "output"],
                                  stdout=subprocess.PIPE)
            last = json.loads(again.communicate()[0].splitlines()[-1])
            assert (last["acknowledged"], again.returncode) == (verdict["acknowledged"], 0)
