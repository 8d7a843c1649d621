"""A page whose server is down."""

import socket

from harness.tabs import LOADS_WITHIN_S, TabCall

# What a reverse proxy does meanwhile.
BAD_GATEWAY = b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


def test_firefox_is_given_no_run_of_failed_websockets_to_back_off_from(call: TabCall) -> None:
    (tab,) = call.meet("firefox")
    call.server.kill()
    line = tab.chat()
    requests: list[bytes] = []
    with call.network.open_socket(socket.SOCK_STREAM) as proxy:
        proxy.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        proxy.settimeout(LOADS_WITHIN_S)
        proxy.bind(("127.0.0.1", 8080))
        proxy.listen()
        while len(requests) < 4:
            with proxy.accept()[0] as connection:
                if b" /ws " in (request := connection.recv(8192).lower()):
                    requests.append(request)
                    connection.sendall(BAD_GATEWAY)
    assert sum(b"upgrade: websocket" in request for request in requests) <= 1
    call.server.launch()
    line.acked()
