"""Runs Debian's Caddy and coturn with the package's samples. `make operating-test` runs it."""

import os
import re
import signal
import socket
import subprocess
from pathlib import Path

from harness import PROGRAM, ROOT, ImpairedNetwork, wait_until

SAMPLES = ROOT / "packaging/samples"


def listens(network: ImpairedNetwork, port: int) -> bool:
    with network.open_socket(socket.SOCK_STREAM) as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def test_the_page_comes_from_a_partner_while_the_rendezvous_hangs(
        network: ImpairedNetwork, tmp_path: Path) -> None:
    (tmp_path / "index.html").write_text("the page")
    hung, _ = (network.spawn([PROGRAM, "rendezvous", "--listen", f"127.0.0.1:{port}",
                              "--http", f"127.0.0.1:{port}", "--page-dir", tmp_path,
                              "--state-dir", tmp_path / str(port)]) for port in (8080, 8081))
    text = (SAMPLES / "Caddyfile-for-three").read_text()
    text = re.sub(r"\{args.0\}://\w+", "127.0.0.1:8081", text)
    text = text.replace("OWN_NAME", "own.localhost").replace("PAGE_NAME", "localhost")
    (tmp_path / "Caddyfile").write_text("{\nlocal_certs\nskip_install_trust\n}\n" + text)
    network.spawn(["env", "-i", f"HOME={tmp_path}", "caddy", "run", "--config",
                   tmp_path / "Caddyfile"])

    def page() -> bytes:
        command = ["curl", "-skm20", "--noproxy", "*", "https://localhost/"]
        return network.spawn(command, stdout=subprocess.PIPE).communicate()[0]

    wait_until(lambda: listens(network, 8080) and page() == b"the page", "Caddy")
    hung.send_signal(signal.SIGSTOP)
    assert page() == b"the page"


def test_coturn_opens_port_443_with_only_the_rights_that_the_sample_gives(
        network: ImpairedNetwork, tmp_path: Path) -> None:
    subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=turn -keyout key.pem "
                   "-out fullchain.pem".split(), cwd=tmp_path, check=True)
    text = (ROOT / "packaging/turnserver.conf").read_text().replace("/etc/coturn", str(tmp_path))
    (tmp_path / "conf").write_text(re.sub(r"#(tls-|cert=|pkey=)", r"\1", text))
    rights = re.findall(r"^AmbientCapabilities=CAP_(\w+)",
                        (SAMPLES / "coturn-on-443.conf").read_text(), re.M)
    network.spawn(["setpriv", "--bounding-set", ",+".join(["-all", *rights]).lower(), "turnserver",
                   "-c", tmp_path / "conf", "--listening-ip=127.0.0.1", "--pidfile=",
                   f"--db={tmp_path / 'db'}", "--log-file=stdout",
                   f"--static-auth-secret={os.urandom(16).hex()}"])
    wait_until(lambda: listens(network, 443) and listens(network, 3478), "both ports")
