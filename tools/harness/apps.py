"""An application outside the checkout, which has installed the browser SDK from its tarball."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

from .clock import wait_until
from .network import Network
from .programs import ROOT
from .tabs import LOADS_WITHIN_S, Tab

ORIGIN = "http://127.0.0.1:8000"
# As docs/sdk.md gives it. The tests' pages have their scripts and styles inline.
_POLICY = ("script-src 'self' blob: 'wasm-unsafe-eval' 'unsafe-inline';"
           " connect-src 'self' http://127.0.0.1:8080 ws://127.0.0.1:8080")
_SERVE = f"""import http.server as h, os, sys
os.chdir(sys.argv[1])
class Handler(h.SimpleHTTPRequestHandler):
    def log_message(*_): pass
    def end_headers(self):
        self.send_header("Content-Security-Policy", {_POLICY!r})
        super().end_headers()
server = h.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[2])), Handler)
print(flush=True)
server.serve_forever()"""
_BARE_PAGE = """<!doctype html><button id="press">Press</button><script type="module">
window.sdk = await import("./node_modules/lanternhall-client/client/index.js");
</script>"""


def install(folder: Path) -> Path:
    """Gives the folder the package, and bare.html, which only imports it."""
    tarballs = sorted((ROOT / "build").glob("lanternhall-client-*.tgz"))
    assert tarballs, "`make sdk` builds the package"
    folder.mkdir(exist_ok=True)
    (folder / "package.json").write_text('{"type": "module"}')
    subprocess.run(["npm", "install", "--offline", "--no-audit", "--silent", "--cache",
                    folder / "cache", tarballs[-1]], cwd=folder, check=True)
    (folder / "bare.html").write_text(_BARE_PAGE)
    return folder


def serve(network: Network, folder: Path, port: int = 8000) -> None:
    server = network.spawn([sys.executable, "-c", _SERVE, folder, port], stdout=subprocess.PIPE)
    assert server.stdout and server.stdout.readline()


class App:
    """Scripts on the bare page, where `call` is the latest Call."""

    def __init__(self, tab: Tab, origin: str = ORIGIN) -> None:
        self.tab = tab
        tab.visit(f"{origin}/bare.html")
        wait_until(lambda: bool(tab.evaluate("Boolean(window.sdk)")), "the SDK", LOADS_WITHIN_S)
        tab.press("#press")  # browsers play sound only after one

    def get(self, expression: str) -> Any:
        """Its awaited value, or the name and message of what it throws."""
        return json.loads(self.tab.evaluate(f"""Promise.race([(async () => {expression})(),
            new Promise((_, fail) => setTimeout(fail, {LOADS_WITHIN_S}e3, new Error("timed out")))])
            .catch((error) => ({{ threw: error.name, why: error.message }}))
            .then((value) => JSON.stringify(value ?? null))"""))

    def prepare(self, **options: object) -> None:
        assert self.get(f"""{{
            window.call = new sdk.Call({json.dumps(options)});
            window.events = [];
            call.on("event", (event) => events.push(event));
        }}""") is None

    def join(self, **visit: object) -> Any:
        return self.get(f"call.join({json.dumps(visit)})")

    def events(self, event: str, **fields: object) -> list[dict[str, Any]]:
        wanted = dict(fields, event=event).items()
        return [each for each in self.get("events") if wanted <= each.items()]

    def wait_for(self, expression: str) -> Any:
        def truth() -> Any:
            value = self.get(expression)
            return not (isinstance(value, dict) and "threw" in value) and value

        return wait_until(truth, f"{expression} at {self.tab.name}", LOADS_WITHIN_S)
