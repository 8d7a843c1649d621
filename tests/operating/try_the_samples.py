"""Runs Debian's certbot, Caddy, coturn and promtool on the samples, in `make operating-test`."""

import os
import re
import signal
import socket
import subprocess
from pathlib import Path
from urllib.request import urlopen

from harness import BUILD, PROGRAM, ROOT, ImpairedNetwork, wait_until
from tests.operating.authority import SETTINGS, start_authority
from tests.operating.follow_the_page import STEPS
from tests.operating.machines import ADDRESSES, DOMAIN, Site
from tests.web.test_gateway import serving

SAMPLES = ROOT / "packaging/samples"


def listens(network: ImpairedNetwork, port: int) -> bool:
    with network.open_socket(socket.SOCK_STREAM) as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def test_each_of_three_servers_gets_a_certificate_for_the_name_that_they_share(
        tmp_path: Path) -> None:
    (tmp_path / "index.html").write_text("the page")
    (tmp_path / "key").touch(0o600)
    (tmp_path / "key").write_text(f"lanternhall-keeper-1 {'5a' * 32}\n")
    with Site(tmp_path) as site:
        root = start_authority(site)
        for ip in ADDRESSES.values():
            site.run("/usr/sbin/ip", "address", "add", f"{ip}/24", "dev", "lan")
        for name, ip in ADDRESSES.items():
            (own := tmp_path / name).mkdir()
            site.spawn([PROGRAM, "rendezvous", "--listen", f"{ip}:7100", "--http", f"{ip}:80",
                        "--https", f"{ip}:443", "--certificate", own / "certificate.pem",
                        "--challenge-dir", own, "--page-dir", tmp_path, "--state-dir", own / "db",
                        "--key-file", tmp_path / "key", "--page-url", f"https://{DOMAIN}",
                        "--servers", ",".join(f"{each}.{DOMAIN}:7100" for each in ADDRESSES),
                        "--urls", ",".join(f"https://{each}.{DOMAIN}" for each in ADDRESSES)])
        for name, ip in ADDRESSES.items():
            own, hook = tmp_path / name, tmp_path / name / "hook"
            hook.write_text((SAMPLES / "install-certificate").read_text()
                            .replace("/etc/lanternhall", str(own)).replace("lanternhall:", "root:"))
            hook.chmod(0o700)
            (own / "cli.ini").write_text(SETTINGS + "".join(
                f"{kind}-dir = {own}/{kind}\n" for kind in ("config", "work", "logs")))
            step = (STEPS["Get a certificate"].replace("$(hostname --fqdn)", f"{name}.{DOMAIN}")
                    .replace("/var/www/lanternhall", str(own))
                    .replace("/usr/share/lanternhall/samples/install-certificate", str(hook)))
            done = site.run("env", "-i", "PATH=/usr/bin", "sh", "-c",
                            f"{step.strip()} --config {own}/cli.ini")
            assert done.returncode == 0, done.stdout + done.stderr
            wait_until(lambda: site.run("curl", "--noproxy", "*", "--cacert", root, "--resolve",
                                        f"{DOMAIN}:443:{ip}", f"https://{DOMAIN}/"
                                        ).stdout == b"the page", f"the page from {name}")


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


def test_prometheus_takes_the_metrics_and_raises_the_alerts(tmp_path: Path) -> None:
    promtool = BUILD / "rivals/usr/bin/promtool"
    cases = ROOT / "tests/operating/alerts_test.yml"
    subprocess.run([promtool, "test", "rules", cases], check=True)
    (tmp_path / "index.html").touch()
    with serving(tmp_path) as server:
        metrics = urlopen(f"http://{server['metrics']}/metrics").read()
    subprocess.run([promtool, "check", "metrics"], input=metrics, check=True)
