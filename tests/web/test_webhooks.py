"""The server's webhook, as a backend on loopback gets it."""

import base64
import hmac
import json
import socket
import ssl
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from harness import Call, Event, wait_until
from harness.keeper import Server
from harness.preload import preload
from tests.console.test_operator_commands import back_up, reopen
from tests.web.test_entrances import issue

SECRET = bytes(range(32))


class Backend(ThreadingHTTPServer):
    """It checks each request as the Standard Webhooks specification says."""

    def __init__(self, folder: Path) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.status = 204
        self.refused = 0
        self.is_wordy = False
        self.events: list[Event] = []
        self.secret_file = folder / "webhook.secret"
        self.secret_file.write_bytes(b"whsec_" + base64.b64encode(SECRET) + b"\r\n")

    def options(self, base: str = "http://127.0.0.1") -> list[object]:
        return ["--webhook", f"{base}:{self.server_port}/hooks?a=b",
                "--webhook-secret-file", self.secret_file]

    def in_order(self) -> list[Event]:
        """With each id once."""
        unique = {event["id"]: event for event in self.events}
        return sorted(unique.values(), key=lambda event: (event["sequence"], event["id"]))

    def wait_for(self, *types: str) -> None:
        wait_until(lambda: len(self.in_order()) >= len(types), f"{types} in {self.events}", 60)
        assert [event["type"].partition(".")[2] for event in self.in_order()] == list(types)


class Handler(BaseHTTPRequestHandler):
    server: Backend

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        sent_at = self.headers["webhook-timestamp"]
        digest = hmac.digest(SECRET, f"{self.headers['webhook-id']}.{sent_at}.".encode() + body,
                             "sha256")
        assert self.headers["webhook-signature"] == f"v1,{base64.b64encode(digest).decode()}"
        assert self.path == "/hooks?a=b" and abs(int(sent_at) - time.time()) < 300
        status = self.server.status
        if status == 204:
            self.server.events += json.loads(body)["events"]
        else:
            self.server.refused += 1
        if self.server.is_wordy:
            self.wfile.write(b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\n\r\n")
        self.send_response(status)
        self.send_header("Set-Cookie", "x" * (20_000 if self.server.is_wordy else 1))
        self.end_headers()


@contextmanager
def running(folder: Path, certificate: Path | None = None) -> Iterator[Backend]:
    with Backend(folder) as backend:
        if certificate:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(certificate)
            backend.socket = context.wrap_socket(backend.socket, server_side=True)
        threading.Thread(target=backend.serve_forever, daemon=True).start()
        try:
            yield backend
        finally:
            backend.shutdown()


@pytest.fixture
def backend(tmp_path: Path) -> Iterator[Backend]:
    with running(tmp_path) as started:
        yield started


def start(call: Call, options: list[object], under: tuple[str, ...] = ()) -> Server:
    server = Server(call)
    server.options = options
    server.start(under)
    call.add(servers=server.address)
    call.settle()
    return server


def test_a_meeting_is_told_from_its_start_to_its_end(call: Call, backend: Backend) -> None:
    start(call, backend.options())
    ada, (bo, _) = call.peers["ada"], call.gather(2)
    bo.chat().acked()
    ada.request("kick", target="cy").acked()
    bo.stop()
    ada.wait_for_member("leave", bo)
    ada.stop()
    backend.wait_for("started", "joined", "joined", "joined", "left", "left", "left", "ended")
    events = backend.in_order()
    assert len(backend.events) == len(events) and len({event["call"] for event in events}) == 1
    order = [e["from"] for e in ada.events("applied", kind="join")]
    ids = dict(zip(order, (event["member"] for event in events[1:4])))
    assert [event["member"] for event in events[4:7]] == [ids["cy"], ids["bo"], ids["ada"]]
    assert events[3]["time_ms"] == ada.events("applied", kind="join")[2]["time_ms"]


def test_a_service_that_hosts_hides_no_silence_of_the_people(call: Call, backend: Backend) -> None:
    start(call, backend.options())
    ada, bot = call.peers["ada"], call.add("bot", service=True)
    ada.wait_for_member("join", bot)
    bot.chat().acked()

    def last_observation() -> str:
        seen = [event for event in backend.events if event["type"].endswith(("silent", "resumed"))]
        return str(max(seen, key=lambda event: int(event["time_ms"]))["type"]) if seen else ""

    ada.pause()
    wait_until(lambda: bot.host_name == "bot", "the service to host")
    wait_until(lambda: last_observation() == "meeting.silent", "the silence", 60)
    bot.chat().acked()
    time.sleep(4)
    assert last_observation() == "meeting.silent"
    ada.resume()
    wait_until(lambda: last_observation() == "meeting.resumed" or
               any(event["type"] == "meeting.ended" for event in backend.events), "her return", 60)


def test_nothing_is_lost_while_the_backend_fails_and_the_server_is_killed(
        call: Call, backend: Backend) -> None:
    backend.status = 500
    server = start(call, backend.options())
    call.gather(1)
    wait_until(lambda: backend.refused >= 2, "a second attempt")
    server.wait_until_it_says("it answers 500")
    server.kill()
    backend.status = 204
    server.start()
    backend.wait_for("started", "joined", "joined")

    # After an orderly stop it repeats nothing.
    time.sleep(1)
    server.process.terminate()
    assert server.process.wait() == 0
    server.start()
    call.gather(1)
    backend.wait_for("started", "joined", "joined", "joined")
    assert len(backend.events) == 4


def test_three_servers_agree_on_ids_and_tell_of_a_meeting_that_falls_silent(
        call: Call, backend: Backend) -> None:
    servers = call.use_three_servers()
    for server in servers:
        server.kill()
        server.options = *server.options, *backend.options()
        server.launch()
    (ada,) = call.gather(1)
    wait_until(lambda: len(backend.events) == 6, "each server's report")
    backend.wait_for("started", "joined")
    servers[0].kill()
    ada.pause()

    def latest() -> str:
        told = sorted(backend.events[6:], key=lambda event: int(event["time_ms"]))
        return str(told[-1]["type"]) if told else ""

    wait_until(lambda: latest() == "meeting.silent", "the silence", 60)
    ada.resume()
    wait_until(lambda: latest() == "meeting.resumed", "its end", 60)
    assert {event["type"] for event in backend.events[6:]} == {"meeting.silent", "meeting.resumed"}


def test_interim_answers_and_long_headers_repeat_no_post(call: Call, backend: Backend) -> None:
    backend.is_wordy = True
    start(call, backend.options())
    backend.wait_for("started", "joined")
    call.gather(1)
    backend.wait_for("started", "joined", "joined")
    assert len(backend.events) == 3


TWO_ADDRESSES = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints,
                struct addrinfo **found) {
  __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
  if (!name || strcmp(name, "app.example") != 0) return real(name, port, hints, found);
  return real("127.0.0.2", port, hints, found) ||
         real("127.0.0.1", port, hints, &(*found)->ai_next);
}
"""


def test_an_address_that_is_silent_hides_no_other(
        call: Call, backend: Backend, monkeypatch: pytest.MonkeyPatch) -> None:
    preload(monkeypatch, call.folder, TWO_ADDRESSES)
    address = "127.0.0.2", backend.server_port
    # A listener whose queue is full answers no further connection.
    with socket.create_server(address, backlog=0), socket.create_connection(address):
        start(call, backend.options("http://app.example"))
        backend.wait_for("started", "joined")


def test_an_address_that_connects_and_never_answers_hides_no_other(
        call: Call, backend: Backend, monkeypatch: pytest.MonkeyPatch) -> None:
    preload(monkeypatch, call.folder, TWO_ADDRESSES)
    with socket.create_server(("127.0.0.2", backend.server_port), backlog=100):
        start(call, backend.options("http://app.example"))
        wait_until(lambda: backend.events, "a post at the second address", 60)


def test_events_after_a_restore_sort_after_those_that_it_lost(call: Call, backend: Backend) -> None:
    server = start(call, backend.options())
    backend.wait_for("started", "joined")
    ada = call.peers["ada"]
    ada.stop()
    backup = back_up(server, call.folder / "backup")
    (bo,) = call.gather(1)
    for _ in range(20):
        bo.chat().acked()
    bo.stop()
    wait_until(lambda: [e["type"] for e in backend.in_order()].count("meeting.ended") == 2, "ends")
    before = backend.in_order()
    server.kill()
    server.folder = backup
    server.start()
    call.restart(ada)
    reopen(ada)

    def start_of_the_third() -> Event | None:
        return next((event for event in backend.in_order()
                     if event not in before and event["type"] == "meeting.started"), None)

    started = wait_until(start_of_the_third, "the next meeting", 60)
    assert started and before[-1]["sequence"] < started["sequence"] < 2**53


def test_a_join_that_a_restore_loses_is_reported_after_the_reopening(call: Call,
                                                                     backend: Backend) -> None:
    server = start(call, backend.options())
    backend.wait_for("started", "joined")
    backup = back_up(server, call.folder / "backup")
    backend.status = 503
    bo = call.add("bo")
    call.peers["ada"].wait_for("applied", index=bo.chat().acked()["index"])
    server.kill()
    backend.status = 204
    server.folder = backup
    server.start()
    bo.wait_for("forgotten", 0, 60, by_reopening=True)
    bo.stop()

    def comings_and_goings() -> list[str]:
        return [event["type"] for event in backend.in_order() if "member" in event]

    wait_until(lambda: "member.left" in comings_and_goings(), "the leave", 60)
    assert comings_and_goings() == ["member.joined", "member.joined", "member.left"]


@pytest.mark.parametrize("host, is_trusted, cause", [
    ("127.0.0.1", True, ""), ("127.0.0.1", False, "not trusted"), ("localhost", True, "mismatch")])
def test_https_needs_a_trusted_certificate_for_that_name(
        call: Call, host: str, is_trusted: bool, cause: str) -> None:
    issue(call.folder / "pem")
    with running(call.folder, call.folder / "pem") as backend:
        trust = ("env", f"SSL_CERT_FILE={call.folder / 'pem'}") if is_trusted else ()
        server = start(call, backend.options(f"https://{host}"), trust)
        if cause:
            server.wait_until_it_says(cause)
            assert not backend.events
        else:
            backend.wait_for("started", "joined")


@pytest.mark.parametrize("url, secret, cause", [
    ("127.0.0.1/hooks", "A" * 44, "--webhook takes"),
    ("http://me:secret@127.0.0.1/", "A" * 44, "--webhook takes"),
    ("http://127.0.0.1:99999/", "A" * 44, "--webhook takes"),
    ("http://127.0.0.1:1/", "c2hvcnQ=", "24 bytes"),
    ("http://127.0.0.1:1/", "a passphrase that is long, but is no base64", "24 bytes")])
def test_a_wrong_url_or_secret_is_refused(call: Call, url: str, secret: str, cause: str) -> None:
    (file := call.folder / "secret").write_text(secret)
    code, output = Server(call).run("--webhook", url, "--webhook-secret-file", file)
    assert code == 1 and cause in output
