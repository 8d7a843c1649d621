"""The rendezvous's HTTP server, as independent clients of HTTP, WebSocket and STUN see it."""

import asyncio
import gzip
import hashlib
import json
import socket
import subprocess
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from http.client import HTTPConnection, HTTPResponse
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import pytest
from aioice import stun
from websockets.client import WebSocketClientProtocol, connect
from websockets.exceptions import ConnectionClosed, InvalidStatusCode

from harness.programs import PROGRAM

HELLO, WELCOME, DATAGRAM, SIGNAL, PING, STATISTIC = (bytes([kind]) for kind in range(6))
WANTS_STATISTICS = b"\3\x50\1\1"  # a list with extension 80
VERSION = b"\3"
PATIENCE = 30
MODULE = b"\0asm" + bytes(range(256)) * 4000
Server = dict[str, str]


def command(folder: Path, *options: str) -> list[str | Path]:
    return [PROGRAM, "rendezvous", "--json", "--page-dir", folder, *options]


@contextmanager
def serving(folder: Path, *options: str, ip: str = "127.0.0.1") -> Iterator[Server]:
    places = ["--listen", f"{ip}:0", "--http", f"{ip}:0", "--metrics", "127.0.0.1:0",
              "--threads", "3"]
    with subprocess.Popen(command(folder, *places, *options), stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout
            yield json.loads(process.stdout.readline()) | {"pid": str(process.pid)}
        finally:
            process.terminate()
    assert process.returncode == 0


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    page = tmp_path / "page"
    (page / "peer").mkdir(parents=True)
    (page / "index.html").write_text("<!doctype html>")
    (page / "peer" / "core.wasm").write_bytes(MODULE)
    (page / "keeper.key").write_text("secret")
    (tmp_path / "outside.html").write_text("secret")
    return page


@pytest.fixture
def server(folder: Path) -> Iterator[Server]:
    with serving(folder) as started:
        yield started


def fetch(server: Server, target: str, method: str = "GET", **headers: str) -> HTTPResponse:
    connection = HTTPConnection(server["http"], timeout=PATIENCE)
    connection.request(method, target,
                       headers={name.replace("_", "-"): text for name, text in headers.items()})
    return connection.getresponse()


def metric(server: Server, name: str) -> float:
    lines = urlopen(f"http://{server['metrics']}/metrics").read().decode().splitlines()
    return float(dict(line.split(maxsplit=1) for line in lines)[f"lanternhall_rendezvous_{name}"])


def run(story: Callable[[], Awaitable[None]]) -> None:
    asyncio.run(asyncio.wait_for(story(), PATIENCE))


def address_of(token: bytes) -> bytes:
    made_up = hashlib.blake2b(b"lanternhall 1 page address", key=token * 32, digest_size=32)
    return b"\1\0\0\x20\x01\0\x20" + made_up.digest()[:12]


async def page(server: Server, token: bytes, **options: Any) -> WebSocketClientProtocol:
    url = f"wss://{server['https']}/ws" if "ssl" in options else f"ws://{server['http']}/ws"
    connection = await connect(url, **options)
    await connection.send(HELLO + VERSION + token * 32)
    udp_port = int(server["address"].rpartition(":")[2])
    welcome = WELCOME + VERSION + udp_port.to_bytes(2, "little") + b"\0\0\0\0"
    assert await connection.recv() in (welcome, welcome + WANTS_STATISTICS)
    return connection


def test_the_page_comes_with_a_strict_policy(server: Server) -> None:
    for target in ("/", "/index.html", "/?utm_source=mail"):
        response = fetch(server, target)
        assert (response.status, response.read()) == (200, b"<!doctype html>")
        policy = response.headers["Content-Security-Policy"]
        assert "default-src 'none'" in policy and "unsafe-inline" not in policy
    assert fetch(server, "/healthz").read() == b"ok\n"


def test_a_link_whose_hash_was_escaped_leads_to_the_meeting(server: Server) -> None:
    response = fetch(server, "/%23lh2babc")
    assert (response.status, response.headers["Location"]) == (303, "/#lh2babc")


def test_the_page_has_one_origin_whichever_name_is_asked(folder: Path) -> None:
    names = ("--page-url", "https://Meet.example/", "--urls", "https://a.meet.example")
    with serving(folder, *names) as server:
        response = fetch(server, "/?utm_source=mail", Host="a.meet.example")
        assert (response.status, response.headers["Location"]) == (307, "https://meet.example/")
        assert fetch(server, "/", Host="meet.example").status == 200
        assert fetch(server, "/healthz", Host="a.meet.example").status == 200


def test_only_the_members_worker_may_reach_other_servers(folder: Path) -> None:
    (folder / "peer/worker").mkdir()
    (folder / "peer/worker/worker.js").touch()
    with serving(folder, "--page-url", "https://meet.example") as server:
        policy = fetch(server, "/", Host="meet.example").headers["Content-Security-Policy"]
        assert "connect-src 'self';" in policy
        worker = fetch(server, "/peer/worker/worker.js").headers["Content-Security-Policy"]
        assert worker.replace(" ws: wss: http: https:;", ";") == policy != worker


def test_a_file_is_packed_if_wanted_and_sent_once(server: Server) -> None:
    packed = fetch(server, "/peer/core.wasm", Accept_Encoding="br, gzip;q=0.8")
    assert packed.headers["Content-Type"] == "application/wasm"
    assert gzip.decompress(packed.read()) == MODULE
    assert fetch(server, "/peer/core.wasm", Accept_Encoding="gzip;q=0").read() == MODULE
    assert fetch(server, "/peer/core.wasm", If_None_Match=packed.headers["ETag"]).status == 304
    assert fetch(server, "/", If_None_Match=packed.headers["ETag"]).status == 200


def test_one_connection_serves_many_requests(server: Server) -> None:
    connection = HTTPConnection(server["http"], timeout=PATIENCE)
    connection.request("HEAD", "/peer/core.wasm")
    head, first = connection.getresponse(), connection.sock
    assert (head.headers["Content-Length"], head.read()) == (str(len(MODULE)), b"")
    connection.request("GET", "/peer/core.wasm")
    assert connection.getresponse().read() == MODULE
    assert connection.sock is first


def test_nothing_but_the_page_is_served(server: Server) -> None:
    for target in ("/keeper.key", "/../outside.html", "/peer", "/ws"):
        assert fetch(server, target).status == 404
    assert fetch(server, "/", "POST").status == 405
    assert fetch(server, "/", Content_Length="many").status == 400


def test_a_missing_page_or_a_taken_port_is_named(folder: Path, server: Server) -> None:
    def complaint(page_dir: Path, http: str) -> str:
        ended = subprocess.run(command(page_dir, "--listen", "127.0.0.1:0", "--http", http),
                               capture_output=True, text=True, timeout=PATIENCE)
        assert ended.returncode == 1
        return ended.stderr

    assert f"there is no page in {folder / 'peer'}" in complaint(folder / "peer", "127.0.0.1:0")
    assert "Address already in use" in complaint(folder, server["http"])


def test_only_its_own_page_gets_a_websocket(server: Server) -> None:
    async def story() -> None:
        for origin in ("https://elsewhere.example", "null", f"http://{server['http']}0"):
            with pytest.raises(InvalidStatusCode, match="403"):
                await page(server, b"a", origin=origin)
        await (await page(server, b"a", origin=f"https://{server['http']}")).close()

    run(story)
    assert metric(server, "foreign_origins_total") == 3


def test_an_allowed_origin_gets_a_websocket_the_files_and_a_frame(folder: Path) -> None:
    app, local = "https://app.example", "http://localhost:5173"
    others = ("https://elsewhere.example", "http://app.example", f"{app}:444", f"{app}.org", "null")
    with serving(folder, "--allow-origin", f"https://App.example:443/,{local}") as server:
        async def story() -> None:
            for origin in app, local:
                await (await page(server, b"a", origin=origin)).close()
            for origin in others:
                with pytest.raises(InvalidStatusCode, match="403"):
                    await page(server, b"a", origin=origin)

        run(story)
        for origin in app, local, *others:
            headers = fetch(server, "/peer/core.wasm", Origin=origin).headers
            assert headers["Access-Control-Allow-Origin"] == (None if origin in others else origin)
            assert "Origin" in headers["Vary"]
            probe = fetch(server, "/ws", "HEAD", Origin=origin)
            assert probe.status == (403 if origin in others else 200)
            assert probe.headers["Access-Control-Allow-Origin"] == "*"
        policy = fetch(server, "/").headers["Content-Security-Policy"]
        assert policy.startswith("default-src 'none';")
        assert policy.endswith(f"; frame-ancestors {app} {local}")


def test_by_default_no_other_origin_gets_the_files_or_a_frame(server: Server) -> None:
    headers = fetch(server, "/", Origin="https://app.example").headers
    assert "Access-Control-Allow-Origin" not in headers
    assert headers["Content-Security-Policy"].endswith("frame-ancestors 'none'")


@pytest.mark.parametrize("origin", ["*", "null", "app.example", "https://*.example",
                                    "https://app.example/meet", "https://a.example; script-src *"])
def test_only_a_whole_origin_can_be_allowed(folder: Path, origin: str) -> None:
    ended = subprocess.run(command(folder, "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0",
                                   "--allow-origin", origin), capture_output=True, timeout=PATIENCE)
    assert ended.returncode == 1 and b"--allow-origin takes whole origins" in ended.stderr


def test_a_page_of_a_later_release_may_send_kinds_and_fields_that_are_unknown(
        server: Server) -> None:
    async def story() -> None:
        ada = await page(server, b"a")
        for message in b"\xc8 later", STATISTIC + b"\xc8", PING + b"\3\1\1\1":
            await ada.send(message)
        assert await ada.recv() == PING
        await ada.close()

    run(story)


def send_statistics(server: Server, kinds: list[int]) -> None:
    async def story() -> None:
        ada = await page(server, b"a")
        for message in *(STATISTIC + bytes([kind]) for kind in kinds), PING:
            await ada.send(message)
        assert await ada.recv() == PING
        await ada.close()

    run(story)


def test_pages_joins_and_gaps_are_counted_within_a_limit(server: Server) -> None:
    send_statistics(server, [0, 1, 1, 2, 2, 2, 3, 4, 5, 6])
    names = ("joins", "joins_refused", "joins_failed", "gaps", "gaps_over_1s", "gaps_over_5s",
             "gaps_over_30s")
    assert [metric(server, f"page_{name}_total") for name in names] == [1, 2, 3, 4, 3, 2, 1]
    send_statistics(server, [0] * 500)
    assert 17 <= metric(server, "page_joins_total") < 50


@pytest.mark.parametrize("options", [[], ["--no-statistics"]])
def test_the_operator_can_switch_statistics_off(folder: Path, options: list[str]) -> None:
    with serving(folder, *options) as server:
        async def story() -> None:
            async with connect(f"ws://{server['http']}/ws") as ada:
                await ada.send(HELLO + VERSION + bytes(32))
                welcome = await ada.recv()
                assert isinstance(welcome, bytes)
                assert (WANTS_STATISTICS[1:] in welcome[8:]) != bool(options)

        run(story)
        send_statistics(server, [0])
        text = urlopen(f"http://{server['metrics']}/metrics").read()
        assert (b"page_joins_total" in text) != bool(options)


def test_a_signal_names_its_true_sender(server: Server) -> None:
    async def story() -> None:
        ada, bo = await page(server, b"a"), await page(server, b"b")
        await ada.send(SIGNAL + address_of(b"c") + b"for nobody")
        await ada.send(SIGNAL + address_of(b"b") + b"x" * 4000)
        assert await bo.recv() == SIGNAL + address_of(b"a") + b"x" * 4000
        await asyncio.gather(ada.close(), bo.close())

    run(story)


def test_a_pages_ping_comes_back(server: Server) -> None:
    async def story() -> None:
        ada = await page(server, b"a")
        await ada.send(PING)
        assert await ada.recv() == PING
        await ada.close()

    run(story)


def test_a_page_that_reconnects_takes_over_its_address(server: Server) -> None:
    async def story() -> None:
        ada, old = await page(server, b"a"), await page(server, b"b")
        new = await page(server, b"b")
        await old.wait_closed()
        await ada.send(SIGNAL + address_of(b"b") + b"ticket")
        assert await new.recv() == SIGNAL + address_of(b"a") + b"ticket"
        assert metric(server, "pages") == 2
        await asyncio.gather(ada.close(), new.close())

    run(story)


def test_a_page_reaches_the_rendezvous_under_its_own_address(server: Server) -> None:
    note = bytes([200, 1]) + bytes(200)
    request = b"\x12" + bytes(range(16)) + b"token..." + bytes(12) + b"\0\1" + note

    async def story() -> None:
        ada = await page(server, b"a")
        await ada.send(DATAGRAM + request)
        reply = await ada.recv()
        assert isinstance(reply, bytes) and reply.startswith(DATAGRAM + b"\x13token...")
        assert address_of(b"a") in reply
        await ada.close()

    run(story)


@pytest.mark.parametrize("message, code", [
    (b"", 1007), ("text", 1007), (STATISTIC, 1007), (HELLO + VERSION + bytes(32), 1007),
    (SIGNAL + b"\1\0\1\x7f\0\0\1" + bytes(2000), 1007), (DATAGRAM + bytes(5000), 1009),
], ids=["empty", "text", "unknown", "second hello", "long signal to UDP", "too large"])
def test_a_bad_message_ends_only_its_own_connection(server: Server, message: bytes | str,
                                                    code: int) -> None:
    async def story() -> None:
        ada, bo = await page(server, b"a"), await page(server, b"b")
        await ada.send(message)
        await ada.wait_closed()
        assert ada.close_code == code
        await bo.send(SIGNAL + address_of(b"b") + b"echo")
        assert await bo.recv() == SIGNAL + address_of(b"b") + b"echo"
        await bo.close()

    run(story)


def test_a_page_of_another_version_is_told_the_servers(server: Server) -> None:
    async def story() -> None:
        connection = await connect(f"ws://{server['http']}/ws")
        await connection.send(HELLO + b"\1" + bytes(40))
        assert (await connection.recv())[:2] == WELCOME + VERSION
        with pytest.raises(ConnectionClosed, match="another version"):
            await connection.recv()

    run(story)


def test_a_page_that_sends_too_fast_is_slowed_and_loses_nothing(server: Server) -> None:
    async def story() -> None:
        ada, bo = await page(server, b"a"), await page(server, b"b", max_queue=None)
        began = asyncio.get_running_loop().time()
        for number in range(2500):
            await ada.send(SIGNAL + address_of(b"b") + b"%d" % number)
        for number in range(2500):
            assert await bo.recv() == SIGNAL + address_of(b"a") + b"%d" % number
        assert asyncio.get_running_loop().time() - began > 0.9
        await asyncio.gather(ada.close(), bo.close())

    run(story)


def test_a_flood_of_pongs_ends_the_connection(server: Server) -> None:
    async def story() -> None:
        ada = await page(server, b"a")
        ada.transport.write(b"\x8a\x80\0\0\0\0" * 50_000)
        with pytest.raises(ConnectionClosed):
            await ada.send(SIGNAL + address_of(b"a") + b"echo")
            await ada.recv()
    run(story)


def test_empty_fragments_are_read_no_faster_than_messages(server: Server) -> None:
    async def story() -> None:
        ada = await page(server, b"a")
        signal = SIGNAL + address_of(b"a") + b"echo"
        began = time.monotonic()
        ada.transport.write(b"\2\x80\0\0\0\0" + b"\0\x80\0\0\0\0" * 600_000
                            + bytes([0x80, 0x80 + len(signal), 0, 0, 0, 0]) + signal)
        assert await ada.recv() == signal
        assert time.monotonic() - began > 3
    run(story)


def test_a_full_server_says_so_and_keeps_its_pages(folder: Path) -> None:
    async def story(server: Server) -> None:
        ada, bo = await page(server, b"a"), await page(server, b"b")
        assert fetch(server, "/").status == 503
        await ada.send(SIGNAL + address_of(b"b") + b"still here")
        assert await bo.recv() == SIGNAL + address_of(b"a") + b"still here"
        await ada.close()
        while fetch(server, "/").status == 503:
            await asyncio.sleep(0.01)
        await bo.close()

    with serving(folder, "--max-connections", "2") as small:
        run(lambda: story(small))


@pytest.mark.parametrize("ip, family", [("127.0.0.1", socket.AF_INET), ("::1", socket.AF_INET6)])
def test_stun_tells_a_browser_its_address(folder: Path, ip: str, family: int) -> None:
    with (serving(folder, ip=f"[{ip}]" if ":" in ip else ip) as server,
          socket.socket(family, socket.SOCK_DGRAM) as client):
        client.settimeout(PATIENCE)
        client.connect((ip, int(server["address"].rpartition(":")[2])))

        def answer(attributes: dict[str, Any]) -> stun.Message:
            request = stun.Message(stun.Method.BINDING, stun.Class.REQUEST)
            request.attributes.update(attributes)
            client.send(bytes(request)[:-1])
            client.send(bytes(request))
            response = stun.parse_message(client.recv(1500))
            assert response.transaction_id == request.transaction_id
            return response

        mapped = answer({"SOFTWARE": "any", "USERNAME": "ada"}).attributes["XOR-MAPPED-ADDRESS"]
        assert mapped == client.getsockname()[:2]
        assert answer({"CHANGE-REQUEST": 6}).attributes["ERROR-CODE"][0] == 420


def test_a_page_signals_over_udp_only_to_a_member_that_it_has_been_shown(server: Server) -> None:
    host, port = server["address"].split(":")

    async def story() -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as native:
            native.settimeout(PATIENCE)
            native.connect((host, int(port)))
            place = native.getsockname()[1].to_bytes(2, "little") + b"\1\x7f\0\0\1"
            ada = await page(server, b"a")
            await ada.send(SIGNAL + place + b"unasked")
            await ada.send(SIGNAL + address_of(b"a") + b"so that has been read")
            await ada.recv()
            native.send(b"\x18" + address_of(b"a") + b"ticket")
            assert await ada.recv() == SIGNAL + place + b"ticket"
            await ada.send(SIGNAL + place + b"answer")
            assert native.recv(2000) == b"\x18" + address_of(b"a") + b"answer"
            await ada.close()
    run(story)


@pytest.mark.parametrize("options, named", [
    ("--urls a.example", "--urls takes addresses"),
    ("--urls https://a.example/meet", "--urls takes addresses"),
    ("--urls https://a.example,https://b.example", "without --servers"),
    ("--page-url meet.example", "--page-url takes an address"),
    ("--turn a.example:3478 --turn-secret-file /dev/null", "--turn takes"),
    ("--turn turn:a.example --turn-secret-file /dev/null", "--turn-secret-file"),
])
def test_a_wrong_option_for_pages_is_named(folder: Path, options: str, named: str) -> None:
    places = ["--listen", "127.0.0.1:0", "--http", "127.0.0.1:0"]
    ended = subprocess.run(command(folder, *places, *options.split()), capture_output=True,
                           text=True, timeout=PATIENCE)
    assert ended.returncode == 1 and named in ended.stderr
