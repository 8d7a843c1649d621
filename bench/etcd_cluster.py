"""Five etcd members on a test network, written to through their HTTP gateways."""

import re
import select
import socket
from collections.abc import Sequence
from pathlib import Path

from harness import BUILD, ImpairedNetwork, now, wait_until

_ETCD = BUILD / "rivals" / "usr" / "bin" / "etcd"
_CLIENT_PORT = 2379
_PEER_PORT = 2380
_BODY = b'{"key":"a2V5","value":"aGVsbG8="}'
_PUT = b"POST /v3/kv/put HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s" % (len(_BODY), _BODY)


class EtcdCluster:
    def __init__(
        self, network: ImpairedNetwork, folder: Path, size: int, flags: Sequence[str]
    ) -> None:
        self._network = network
        self._hosts = [network.add_host() for _ in range(size)]
        self._logs = [folder / f"{member}.log" for member in range(size)]
        self._waiting: dict[int, tuple[socket.socket, float]] = {}
        self._replies = select.poll()
        self._acks: list[tuple[float, float]] = []
        self._processes = []

        peer_urls = [f"http://{host.ip}:{_PEER_PORT}" for host in self._hosts]
        cluster = ",".join(f"m{member}={url}" for member, url in enumerate(peer_urls))
        for member, host in enumerate(self._hosts):
            client_url = f"http://{host.local_ip}:{_CLIENT_PORT}"
            command = [
                _ETCD, f"--name=m{member}", f"--data-dir={folder / str(member)}",
                f"--initial-cluster={cluster}", f"--listen-peer-urls={peer_urls[member]}",
                f"--initial-advertise-peer-urls={peer_urls[member]}",
                f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}",
                *flags,
            ]
            with self._logs[member].open("wb") as log:
                self._processes.append(network.spawn(command, stderr=log))
        for path in self._logs:
            wait_until(lambda: b"serving insecure client" in path.read_bytes(), "etcd to start")

    def leaders(self) -> dict[int, int]:
        return {
            int(term): member
            for member, log in enumerate(self._logs)
            for term in re.findall(rb"became leader at term (\d+)", log.read_bytes())
        }

    def kill(self, member: int) -> None:
        self._processes[member].kill()

    def write(self, member: int) -> None:
        """Each write has its own connection, so that a stuck one holds up no other."""
        connection = self._network.open_socket(socket.SOCK_STREAM)
        connection.connect((self._hosts[member].local_ip, _CLIENT_PORT))
        connection.sendall(_PUT)
        self._waiting[connection.fileno()] = connection, now()
        self._replies.register(connection, select.POLLIN)

    def listen_until(self, deadline: float) -> None:
        while (left_s := deadline - now()) > 0:
            for descriptor, _ in self._replies.poll(1000 * left_s):
                self._replies.unregister(descriptor)
                connection, sent_at = self._waiting.pop(descriptor)
                with connection:
                    # An error or a killed member's reset is no answer.
                    reset = connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
                    if not reset and connection.recv(4096).startswith(b"HTTP/1.0 200"):
                        self._acks.append((sent_at, now()))

    def acks(self) -> list[tuple[float, float]]:
        return self._acks
