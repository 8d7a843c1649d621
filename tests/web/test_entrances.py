"""The ways into the gateway beside plain HTTP: TLS, a Unix socket, and an authority's challenge."""

import asyncio
import os
import re
import signal
import socket
import ssl
import subprocess
import time
from collections import Counter
from http.client import HTTPSConnection
from pathlib import Path

import pytest
from websockets.client import unix_connect

from harness import ROOT, ImpairedNetwork, wait_until
from tests.web.test_gateway import (HELLO, MODULE, PATIENCE, SIGNAL, VERSION, WELCOME, Server,
                                    address_of, command, fetch, metric, page, run, serving)

CHALLENGES = "/.well-known/acme-challenge"


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    (tmp_path / "page").mkdir()
    (tmp_path / "page/index.html").write_text("<!doctype html>")
    (tmp_path / "page/core.wasm").write_bytes(MODULE * 8)
    return tmp_path / "page"


def issue(file: Path) -> ssl.SSLContext:
    """Returns a client that trusts only the new certificate."""
    words = ("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout - "
             "-subj /CN=test -addext subjectAltName=IP:127.0.0.1")
    draft = file.with_suffix(".new")
    draft.write_bytes(subprocess.run(words.split(), capture_output=True, check=True).stdout)
    return ssl.create_default_context(cafile=draft.rename(file))


def secure(file: Path) -> list[str]:
    return ["--https", "127.0.0.1:0", "--certificate", str(file)]


def download(server: Server, client: ssl.SSLContext, target: str = "/") -> bytes:
    connection = HTTPSConnection(server["https"], timeout=PATIENCE, context=client)
    try:
        connection.request("GET", target)
        return connection.getresponse().read()
    except (ssl.SSLError, ConnectionError):
        return b""
    finally:
        connection.close()


def test_https_serves_files_and_plain_http_only_leads_there(folder: Path, tmp_path: Path) -> None:
    client = issue(tmp_path / "pem")
    with serving(folder, *secure(tmp_path / "pem")) as server:
        assert download(server, client, "/core.wasm") == MODULE * 8
        response = fetch(server, "/check.html?a")
        assert response.status == 308
        assert response.headers["Location"] == f"https://{server['https']}/check.html?a"
        assert fetch(server, "/healthz").read() == b"ok\n"


def cpu_by_niceness(server: Server) -> Counter[int]:
    used: Counter[int] = Counter()
    for thread in Path(f"/proc/{server['pid']}/task").iterdir():
        niceness = os.getpriority(os.PRIO_PROCESS, int(thread.name)) - os.nice(0)
        used[niceness] += int((thread / "schedstat").read_text().split()[0])
    return used


def test_handshakes_have_a_lower_priority_than_open_sockets(folder: Path, tmp_path: Path) -> None:
    client = issue(tmp_path / "pem")

    async def story(server: Server) -> None:
        ada, bo = await page(server, b"a", ssl=client), await page(server, b"b", ssl=client)
        before = cpu_by_niceness(server)
        for _ in range(200):
            await bo.send(SIGNAL + address_of(b"a") + b"x")
            await ada.recv()
        between = cpu_by_niceness(server)
        assert all(download(server, client) for _ in range(100))
        for_signals, for_handshakes = between - before, cpu_by_niceness(server) - between
        assert for_signals[0] > for_signals[10] and for_handshakes[10] > for_handshakes[0]

    with serving(folder, *secure(tmp_path / "pem")) as server:
        run(lambda: story(server))


def test_a_connection_that_has_gone_or_waited_too_long_costs_no_handshake(folder: Path,
                                                                          tmp_path: Path) -> None:
    client = issue(tmp_path / "pem")
    with serving(folder, *secure(tmp_path / "pem")) as server:
        ip, port = server["https"].split(":")
        os.kill(int(server["pid"]), signal.SIGSTOP)
        with socket.create_connection((ip, int(port)), PATIENCE) as waiting:
            time.sleep(2.2)
            socket.create_connection((ip, int(port))).close()
            os.kill(int(server["pid"]), signal.SIGCONT)
            assert waiting.recv(1) == b""
        wait_until(lambda: metric(server, "http_shed_total") == 2, "both to be closed")
        assert download(server, client) and metric(server, "http_connections_total") == 1


def test_a_renewed_certificate_is_used_at_once_and_closes_no_page(folder: Path,
                                                                  tmp_path: Path) -> None:
    first = issue(tmp_path / "pem")

    async def story(server: Server) -> None:
        ada = await page(server, b"a", ssl=first)
        second = issue(tmp_path / "pem")
        wait_until(lambda: download(server, second), "the new certificate")
        bo = await page(server, b"b", ssl=second)
        await bo.send(SIGNAL + address_of(b"a") + b"x" * 4000)
        assert await ada.recv() == SIGNAL + address_of(b"b") + b"x" * 4000
        await asyncio.gather(ada.close(), bo.close())

    with serving(folder, *secure(tmp_path / "pem")) as server:
        run(lambda: story(server))


def test_a_missing_or_spoilt_certificate_is_reported_and_stops_nothing(
        folder: Path, tmp_path: Path, capfd: pytest.CaptureFixture[str]) -> None:
    with serving(folder, *secure(tmp_path / "pem")) as server:
        assert "is missing" in capfd.readouterr().err
        assert not download(server, issue(tmp_path / "other"))
        client = issue(tmp_path / "pem")
        wait_until(lambda: download(server, client), "the first certificate")
        (tmp_path / "pem").write_text((tmp_path / "other").read_text()[:-200])
        wait_until(lambda: "goes on with the last" in capfd.readouterr().err, "the report")
        assert download(server, client)


def test_plain_text_at_the_https_port_harms_no_other_connection(folder: Path,
                                                                tmp_path: Path) -> None:
    client = issue(tmp_path / "pem")

    async def story(server: Server) -> None:
        ada = await page(server, b"a", ssl=client)
        for _ in range(6):
            with pytest.raises(Exception, match="reset|closed|^\x15"):
                fetch({"http": server["https"]}, "/")
        await ada.send(SIGNAL + address_of(b"a") + b"echo")
        assert await ada.recv() == SIGNAL + address_of(b"a") + b"echo"
        await ada.close()

    with serving(folder, *secure(tmp_path / "pem")) as server:
        run(lambda: story(server))


def test_a_unix_socket_takes_pages_and_replaces_only_a_dead_one(folder: Path,
                                                                tmp_path: Path) -> None:
    path = str(tmp_path / "socket")
    with socket.socket(socket.AF_UNIX) as left_behind:
        left_behind.bind(path)

    async def story(server: Server) -> None:
        async with unix_connect(path, "ws://meet.example/ws") as ada:
            await ada.send(HELLO + VERSION + bytes(32))
            assert (await ada.recv())[:1] == WELCOME
            assert metric(server, "pages") == 1

    with serving(folder, "--http-socket", path) as server:
        places = "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0", "--http-socket", path
        second = subprocess.run(command(folder, *places), capture_output=True, timeout=PATIENCE)
        assert second.returncode == 1 and b"Address already in use" in second.stderr
        run(lambda: story(server))


def test_a_challenge_is_answered_or_passed_to_each_other_server_once(folder: Path,
                                                                     tmp_path: Path) -> None:
    (tmp_path / CHALLENGES[1:]).mkdir(parents=True)
    (tmp_path / CHALLENGES[1:] / "To-ken_1").write_text("proof")
    (tmp_path / "secret").write_text("secret")
    (tmp_path / "key").touch(0o600)
    (tmp_path / "key").write_text(f"lanternhall-keeper-1 {'5a' * 32}\n")
    three = ("--servers", "127.0.0.1:1,127.0.0.1:2,127.0.0.1:3", "--position", "1",
             "--urls", "https://a.example,https://b.example,https://c.example:8443",
             "--page-url", "https://example", "--key-file", str(tmp_path / "key"))
    with serving(folder, *three, *secure(tmp_path / "pem"),
                 "--challenge-dir", str(tmp_path)) as server:
        def next_for(query: str) -> str:
            return str(fetch(server, f"{CHALLENGES}/other{query}").headers["Location"])

        assert fetch(server, f"{CHALLENGES}/To-ken_1").read() == b"proof"
        assert fetch(server, f"{CHALLENGES}/../../secret").status == 404
        assert {next_for("") for _ in range(40)} == {
            f"http://{name}.example{CHALLENGES}/other?asked=0" for name in "bc"}
        assert next_for("?asked=1") == f"http://c.example{CHALLENGES}/other?asked=01"
        assert fetch(server, f"{CHALLENGES}/other?asked=21").status == 404


def test_a_missing_certificate_shows_in_the_metrics(folder: Path, tmp_path: Path) -> None:
    with serving(folder, *secure(tmp_path / "pem")) as server:
        assert metric(server, "certificate_expiry_timestamp_seconds") == 0


def test_a_certificates_expiry_is_a_metric_and_is_told_once_it_has_passed(
        folder: Path, tmp_path: Path, capfd: pytest.CaptureFixture[str]) -> None:
    file = tmp_path / "pem"
    issue(file)
    with serving(folder, *secure(file)) as server:
        days = (metric(server, "certificate_expiry_timestamp_seconds") - time.time()) / 86400
        assert 29 < days <= 30 and "expired" not in capfd.readouterr().err
        key = subprocess.check_output(["openssl", "pkey", "-in", file])
        words = ["openssl", "x509", "-in", str(file), "-key", str(file), "-days", "-1"]
        file.with_suffix(".new").write_bytes(subprocess.check_output(words) + key)
        file.with_suffix(".new").rename(file)
        wait_until(lambda: "the certificate has expired" in capfd.readouterr().err, "a warning")
        assert metric(server, "certificate_expiry_timestamp_seconds") < time.time()


def test_a_server_keeps_no_right_to_low_ports_and_outlives_a_hangup(
        network: ImpairedNetwork, folder: Path) -> None:
    server = network.spawn(["setsid", *command(folder, "--listen", "127.0.0.1:0", "--http",
                                               "127.0.0.1:80")], stdout=subprocess.PIPE)
    assert server.stdout and b"127.0.0.1:80" in server.stdout.readline()
    threads = "".join(map(Path.read_text, Path(f"/proc/{server.pid}/task").glob("*/status")))
    sets = re.findall(r"^CapPrm:\t(\w+)", threads, re.M)
    assert len(sets) > 1 and not any(int(bits, 16) & 1 << 10 for bits in sets)
    server.send_signal(signal.SIGHUP)
    with pytest.raises(subprocess.TimeoutExpired):
        server.wait(1)


def test_the_sample_alerts_name_only_metrics_that_exist(folder: Path, tmp_path: Path) -> None:
    alerts = (ROOT / "packaging/samples/alerts.yml").read_text()
    issue(tmp_path / "pem")
    with serving(folder, *secure(tmp_path / "pem")) as server:
        values = [metric(server, name) for name in re.findall(r"_rendezvous_(\w+)", alerts)]
    assert len(values) > 10
