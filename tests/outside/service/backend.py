"""An application's backend: it owns the call, signs grants, and serves app.html with the SDK."""

import subprocess
import threading
import time
from dataclasses import dataclass
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

import jwt

from tests.outside.record import RecordWriter

PORT = 8000
# What is wrong with a grant. With `missing` there is none, `in_use` names the account of a member
# who is present, and `banned` that of one who was kicked.
FLAWS = ("missing", "expired", "other_call", "other_device", "other_key", "in_use", "banned")


@dataclass(frozen=True)
class User:
    account: str
    role: str = "guest"
    flaw: str | None = None


class Backend:
    def __init__(self, folder: Path, record: RecordWriter, ip: str, pages: dict[str, Path]) -> None:
        """`pages` has the built page of each release, whose files include the SDK's."""
        self.origin = f"http://{ip}:{PORT}"
        self.key, self._other_key = folder / "owner.pem", folder / "other.pem"
        self.users: dict[str, User] = {}  # By name.
        self.call = self.other_call = self.other_device = ""
        self._record = record
        for key in self.key, self._other_key:
            subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", key], check=True)
        (files := folder / "app").mkdir()
        for name, target in (pages | {"index.html": Path(__file__).with_name("app.html")}).items():
            (files / name).symlink_to(target.resolve())
        self._serve(ip, files)

    def has_grant_for(self, name: str) -> bool:
        return self.users[name].flaw != "missing"

    def grant(self, name: str, device: str) -> str:
        user = self.users[name]
        self._record.write("grant", name=name, account=user.account, role=user.role, flaw=user.flaw)
        issued = int(time.time()) - 600 * (user.flaw == "expired")
        claims = {"aud": self.other_call if user.flaw == "other_call" else self.call,
                  "device": self.other_device if user.flaw == "other_device" else device,
                  "sub": user.account, "name": name, "role": user.role,
                  "iat": issued, "exp": issued + 300}
        key = self._other_key if user.flaw == "other_key" else self.key
        return jwt.encode(claims, key.read_text(), algorithm="EdDSA")

    def _serve(self, ip: str, files: Path) -> None:
        backend = self

        class Handler(SimpleHTTPRequestHandler):
            def do_GET(self) -> None:
                url = urlsplit(self.path)
                if url.path != "/grant":
                    return super().do_GET()
                asked = dict(parse_qsl(url.query))
                self.send_response(200)
                self.end_headers()
                self.wfile.write(backend.grant(asked["name"], asked["device"]).encode())

            def log_message(self, format: str, *args: object) -> None:
                pass

        class Server(ThreadingHTTPServer):
            request_queue_size = 64

            def handle_error(self, request: object, client_address: object) -> None:
                """A browser that is killed breaks its connections."""

        server = Server((ip, PORT), lambda *given: Handler(*given, directory=str(files)))
        threading.Thread(target=server.serve_forever, daemon=True).start()
