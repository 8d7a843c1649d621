"""Host names, IPv6 and the Prometheus pages."""

import json
import re
import socket
import subprocess
import time
import urllib.request
from contextlib import ExitStack
from typing import Any

import pytest

from harness import PROGRAM, ROOT, Call, wait_until

METRICS = "127.0.0.1:0"


def own_rendezvous(call: Call, listen: str) -> Any:
    command = [PROGRAM, "rendezvous", "--json", "--listen", listen, "--metrics", METRICS]
    process = call.network.spawn(command, stdout=subprocess.PIPE)
    assert process.stdout
    return json.loads(process.stdout.readline())


def scrape(address: str) -> dict[str, float]:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    page = direct.open(f"http://{address}/metrics").read().decode()
    one_metric = r"# HELP (\w+) .+\n# TYPE \1 (?:counter|gauge)\n\1 (\S+)\n"
    assert re.fullmatch(f"(?:{one_metric})+", page)
    return {name: float(value) for name, value in re.findall(one_metric, page)}


@pytest.mark.parametrize(
    "server, written, listen",
    [("[::1]", "[::1]", "[::1]:0"), ("127.0.0.1", "localhost", "localhost:0")],
)
def test_a_call_over(
    call: Call, monkeypatch: pytest.MonkeyPatch, server: str, written: str, listen: str
) -> None:
    port = own_rendezvous(call, f"{server}:0")["address"].rpartition(":")[2]
    monkeypatch.setattr(type(call.rendezvous), "address", f"{written}:{port}")
    *_, speaker = call.gather(3, listen=listen)
    call.wait_for_media(call.speak(speaker))
    assert speaker.wait_for("ready")["address"].startswith(server)


@pytest.mark.council("members")
def test_a_host_that_has_lost_its_voters_does_not_count_as_hosting(call: Call) -> None:
    ada, *others = call.gather(3, metrics=METRICS)
    call.wait_for_voters(3)
    for peer in others:
        peer.kill()
    ada.wait_for("state", state="disconnected")
    assert scrape(ada.wait_for("ready")["metrics"])["lanternhall_hosting"] == 0


def test_idle_connections_hold_up_no_scrape(call: Call) -> None:
    address = own_rendezvous(call, "127.0.0.1:0")["metrics"]
    ip, _, port = address.rpartition(":")
    with ExitStack() as idle:
        for _ in range(60):
            idle.enter_context(socket.create_connection((ip, int(port))))
            time.sleep(0.005)  # the kernel queues only a few
        began = time.monotonic()
        assert scrape(address)
        assert time.monotonic() - began < 10, "each is given a second, so it waited behind them"


def test_metrics_follow_the_call_and_each_is_documented(
    call: Call, monkeypatch: pytest.MonkeyPatch
) -> None:
    server = own_rendezvous(call, "127.0.0.1:0")
    monkeypatch.setattr(type(call.rendezvous), "address", server["address"])
    ada, bo = call.gather(2, metrics=METRICS)
    call.speak(ada)
    wait_until(lambda: int(bo.stats()["framesReceived"]) >= 10, "ten frames")

    host, child = (scrape(peer.wait_for("ready")["metrics"]) for peer in (ada, bo))
    rendezvous = scrape(server["metrics"])
    assert (host["lanternhall_hosting"], host["lanternhall_children"]) == (1, 1)
    assert (child["lanternhall_hosting"], child["lanternhall_depth"]) == (0, 1)
    assert child["lanternhall_video_frames_total"] >= 10
    assert rendezvous["lanternhall_rendezvous_calls"] == 1

    documented = set(re.findall(r"`(\w+)`", (ROOT / "docs/metrics.md").read_text()))
    names = [re.sub("^lanternhall_(rendezvous_)?", "", name) for name in [*host, *rendezvous]]
    assert {*names, *bo.stats()} - {"at", "event"} <= documented


@pytest.mark.parametrize(("opening", "part"), [
    (b"GET /metrics HTTP/1.1\r\n", b"X: " + b"a" * 995 + b"\r\n"),
    (b"GET /", b"a" * 1000),
    (b"POST /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n",
     b"3e8\r\n" + b"a" * 1000 + b"\r\n"),
], ids=["headers", "line", "body"])
def test_a_request_that_never_ends_is_cut_off(call: Call, opening: bytes, part: bytes) -> None:
    (ada,) = call.gather(1, metrics=METRICS)
    address = ada.wait_for("ready")["metrics"]
    with socket.create_connection(address.split(":"), 30) as client, pytest.raises(ConnectionError):
        client.sendall(opening + part * 40_000)
    assert scrape(address)["lanternhall_hosting"] == 1
