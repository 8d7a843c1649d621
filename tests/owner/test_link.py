"""`create` gives a call's link, which no later command would."""

import socket
import threading
from contextlib import suppress

from harness import ROOT, Call
from harness.keeper import Server
from harness.owner import Backend

PAGE_ASK = 0x19


def relay(front: socket.socket, server: tuple[str, int], done: threading.Event) -> None:
    """It loses the first three questions about the page."""
    client, lost = server, 0
    front.settimeout(0.1)
    while not done.is_set():
        with suppress(TimeoutError):
            datagram, sender = front.recvfrom(2000)
            if sender == server:
                front.sendto(datagram, client)
            elif datagram[0] == PAGE_ASK and lost < 3:
                lost += 1
            else:
                client = sender
                front.sendto(datagram, server)


def test_create_waits_for_a_link_whose_datagrams_were_lost(call: Call) -> None:
    server, ip, done = Server(call), call.network.add_host().ip, threading.Event()
    server.options = ["--http", f"{server.machine.ip}:8080", "--page-url", f"http://{ip}:8080",
                      "--page-dir", ROOT / "meet/page"]
    server.start()
    with socket.socket(type=socket.SOCK_DGRAM) as front:
        front.bind((ip, 7100))
        thread = threading.Thread(target=relay, args=(front, (server.machine.ip, 7100), done))
        thread.start()
        try:
            backend = Backend(call.network, call.folder, f"{ip}:7100")
        finally:
            done.set()
            thread.join()
    assert backend.call["link"].startswith(f"http://{ip}:8080/#")
