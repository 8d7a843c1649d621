"""Members that are tabs of real browsers, driven through the page and judged like any peer.

    with ImpairedNetwork() as network, TabCall(folder, with_lan(network)) as call:
        ada, bo = call.open_tab("chromium"), call.open_tab("firefox")
        bo.chat().acked()
        assert broken_promises(call) == []
"""

import json
import os
import signal
import threading
import time
from contextlib import AbstractContextManager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

from .browser import Browser
from .call import Call, Rendezvous, name_of
from .clock import now, wait_until
from .firefox import Firefox
from .media import Ledger
from .meet import small_camera
from .network import Network
from .peer import Peer, Request, Run
from .programs import ROOT
from .pump import Pump
from .sound_server import SoundServer
from .viewer import Viewer

PAGE = ROOT / "build-wasm" / "page"
LAN_ADDRESS = "192.0.2.1"
# Browsers use no loopback address for WebRTC, and none at all without a default route. This one
# leads nowhere. The packets count as those of host 0.
_ADD_LAN = f"""
PATH=$PATH:/usr/sbin:/sbin
echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6 || true
ip link add lan type veth peer name nowhere
ip address add {LAN_ADDRESS}/24 dev lan
ip link set lan up
ip link set nowhere up
ip route add default dev lan
iptables --append INPUT --protocol udp --destination {LAN_ADDRESS} --jump NFQUEUE
"""
# Chromium drops what it is loading when a new interface gets its IPv6 address.
_SETTLE = """PATH=$PATH:/usr/sbin:/sbin
while ip address | grep -qE 'tentative|,UP.* state [A-Z]*DOWN'; do sleep 0.05; done"""
_COLLECT_EVENTS = """(() => {
    const events = [];
    const note = (event) => events.push({...event, at: Date.now() / 1000});
    addEventListener("lanternhall", ({detail}) => note(JSON.parse(detail)));
    addEventListener("submit", () => note({event: "join_pressed"}), {capture: true, once: true});
    const watch = setInterval(() => {
        const own = document.querySelector("#name").value;
        const isOthers = (one) => !one.parentNode.querySelector(".name").textContent.includes(own);
        if (![...document.querySelectorAll(".tile :is(canvas, video)")].some(
            (one) => (one.videoWidth ?? one.width) && isOthers(one))) return;
        clearInterval(watch);
        note({event: "first_picture"});
    }, 20);
    window.takeEvents = () => JSON.stringify(events.splice(0));
})()"""
# For `in_preview`, if a floor speaks: `broken_promises` then judges what the page hears too.
NOTE_HEARING = """(() => {
    let before = 0;
    setInterval(async () => {
        const rows = (await lanternhallStatistics()).filter(({ track }) => track === "audio");
        const packets = rows.reduce((sum, row) => sum + (row.packetsReceived ?? 0), 0);
        if (before < (before = packets))
            dispatchEvent(new CustomEvent("lanternhall", { detail: '{"event": "heard"}' }));
    }, 200);
})()"""
_NO_DEVICES = {"media.navigator.streams.fake": False, "media.navigator.permission.disabled": False,
               "permissions.default.camera": 2, "permissions.default.microphone": 2}
_POLL_S = 0.1
# A browser that starts beside other tests may get little of a core.
LOADS_WITHIN_S = 120

AnyNetwork = TypeVar("AnyNetwork", bound=Network)


def with_lan(network: AnyNetwork) -> AnyNetwork:
    """Gives an ImpairedNetwork the one address that all its browsers share."""
    assert network.spawn(["sh", "-ec", _ADD_LAN]).wait() == 0
    return network


@dataclass
class Server(Rendezvous):
    """A rendezvous that serves the page. On loopback it is what `make serve` starts."""

    listen: str = "127.0.0.1"
    host_name: str = "127.0.0.1"
    page: Path = PAGE
    page_name: str = ""  # if it shares one with other servers

    @property
    def url(self) -> str:
        return f"http://{self.page_name or self.host_name}:8080/"

    def launch(self) -> None:
        assert PAGE.exists(), "`make page` builds the page"
        command = [self.program, "rendezvous", "--listen", f"{self.listen}:7100", "--json",
                   "--http", f"{self.listen}:8080", "--page-dir", self.page,
                   "--state-dir", self.log.with_suffix(".state"), *self.options]
        ready = self.log.with_suffix(".out")
        with self.log.open("ab") as log, ready.open("wb") as output:
            self.process = self.network.spawn(command, stdout=output, stderr=log)
        wait_until(ready.read_text, "the rendezvous")


@dataclass
class Settings:
    """What sets one browser apart from the tests' usual ones."""

    sound: list[str] = field(default_factory=list)
    chromium_flags: list[str] = field(default_factory=list)
    firefox_preferences: dict[str, object] = field(default_factory=dict)


class Tab(Peer, Viewer):
    """A browser of its own, with one tab. Each load of the page that joins is a run."""

    def __init__(self, name: str, kind: str, folder: Path, network: Network, pump: Pump,
                 ledger: Ledger, origin: str, camera: str = "",
                 settings: Settings | None = None) -> None:
        super().__init__(name, folder, network, pump, ledger)
        self.log.touch()
        self.in_preview = ""  # a script to run before Join is pressed
        self._kind = kind
        self._origin = origin
        self._settings = settings or Settings()
        self._camera = camera and small_camera(folder, camera)
        self._turn = threading.RLock()  # with the browser
        self._requests_in_run = 0
        self.preview_s = 0.0  # before it presses Join
        self.downloads = self.state_dir / "Downloads"
        self.start_browser()

    def start_browser(self) -> None:
        """With the profile that it had before, if any. Plain HTTP stands in for HTTPS."""
        self._network.spawn(["timeout", "10", "sh", "-c", _SETTLE]).wait()
        self.browser: Browser | Firefox
        if self._kind == "firefox":
            trusted = {"dom.securecontext.allowlist": urlsplit(self._origin).hostname}
            self.browser = Firefox(self._network, self.state_dir, *self._settings.sound,
                                   **self._settings.firefox_preferences,
                                   **trusted, **({} if self._camera else _NO_DEVICES))
        else:
            flag = f"unsafely-treat-insecure-origin-as-secure={self._origin}"
            self.browser = Browser(self._network, self.state_dir, flag,
                                   "ignore-certificate-errors",  # of the tests' own TURN server
                                   # Its own resolver takes one address a name from /etc/hosts.
                                   "disable-features=AsyncDns",
                                   self._camera or "deny-permission-prompts",
                                   *self._settings.chromium_flags,
                                   permits=bool(self._camera), sound=self._settings.sound)
            self.browser.command("Browser.setDownloadBehavior", behavior="allow",
                                 downloadPath=str(self.downloads))

    def evaluate(self, expression: str) -> Any:
        with self._turn:
            return self.browser.evaluate(expression)

    def undisturbed(self) -> AbstractContextManager[object]:
        """Meanwhile the page is not polled for events, which costs it time."""
        return self._turn

    def texts(self, selector: str) -> list[str]:
        with self._turn:
            return self.browser.texts(selector)

    def press(self, selector: str, typing: str = "") -> None:
        with self._turn:
            self.browser.press(selector, typing)

    def mouse(self, down: bool, x: float, y: float) -> None:
        with self._turn:
            self.browser.mouse(down, x, y)

    def command(self, method: str, **parameters: object) -> Any:
        """One of Chromium's DevTools commands."""
        assert isinstance(self.browser, Browser)
        with self._turn:
            return self.browser.command(method, **parameters)

    def agree(self) -> None:
        """If the page asks in a dialog of its own."""
        if self.texts("#question[open]"):
            self.press("#agree")

    def press_key_in_popup(self) -> None:
        assert isinstance(self.browser, Browser)
        with self._turn:
            self.browser.press_key_in_popup()

    def drop_databases(self) -> None:
        assert isinstance(self.browser, Browser)
        origin = self.evaluate("location.origin")
        with self._turn:
            self.browser.command("Storage.clearDataForOrigin", origin=origin,
                                 storageTypes="indexeddb")

    def run_in_each_page(self, script: str) -> None:
        assert isinstance(self.browser, Browser)
        self.browser.command("Page.enable")
        self.browser.command("Page.addScriptToEvaluateOnNewDocument", source=script)

    def resize(self, width: int, height: int) -> None:
        with self._turn:
            self.browser.resize(width, height)

    def visit(self, url: str) -> None:
        """Loads the page afresh. Whatever member the tab was has ended with no leave."""
        with self._turn:
            if self.runs and self.alive:
                self._collect(self.run)
                self.run.stopped_at = now()
            for address in "about:blank", url:
                self.browser.open(address)
                wait_until(lambda: str(self.evaluate("location.href")) == address, address,
                           LOADS_WITHIN_S)

    def close_page(self) -> None:
        """Chromium closes the tab, and can open no other. Firefox goes to an empty page."""
        if not isinstance(self.browser, Browser):
            return self.visit("about:blank")
        with self._turn:
            self._collect(self.run)
            self.run.stopped_at = now()
            self.browser.command("Target.createTarget", url="about:blank")
            self.browser.command("Page.close")

    def wait_for_screen(self, screen: str) -> None:
        wait_until(lambda: str(self.evaluate("document.body?.dataset.screen")) == screen,
                   f"{self}'s {screen} screen", LOADS_WITHIN_S)

    def join(self, url: str) -> None:
        """Starts a meeting if the address has no fragment."""
        self.visit(url)
        if "#" not in url:
            self.wait_for_screen("welcome")
            self.press("#start")
        self.wait_for_screen("preview")
        time.sleep(self.preview_s)
        self.evaluate(self.in_preview or "0")
        self.evaluate(_COLLECT_EVENTS)
        self.evaluate("document.querySelector('#name').value = ''")
        self._requests_in_run = 0
        self.runs.append(Run(self.browser.process, now(), had_state=bool(self.runs)))
        self.press("#name", self.name)
        threading.Thread(target=self._follow, args=[self.run], daemon=True).start()

    @property
    def link(self) -> str:
        wait_until(lambda: str(self.evaluate("location.hash")), "the meeting's link")
        return str(self.evaluate("location.href"))

    def request(self, do: str, **fields: object) -> Request:
        """A line, a handoff, a ballot, or an order that has a button in the list of people."""
        self._requests_in_run += 1
        identifier = f"{len(self.runs)}-{self._requests_in_run}"
        request = Request({"do": do, "request": identifier, **fields}, now())
        self.requests[identifier] = request
        if do == "chat":
            self.press("#text", str(fields["text"]))
            return request
        if do in ("transfer_host", "move", "vote"):
            body = json.dumps({"do": do, "target": fields.get("to"), **fields})
            self.evaluate(f'import("./bundle/page.js").then(({{ act }}) => act({body}))')
            return request
        name = json.dumps(fields["target"])
        button = f"""[...document.querySelectorAll("#roster li")]
            .find((row) => row.querySelector(".name").textContent === {name})
            ?.querySelector("{".kick" if do == "kick" else ".mute"}")"""
        wait_until(lambda: bool(self.evaluate(f"{button}?.hidden === false")), f"a {do} button")
        self.evaluate(f"{button}.click()")
        self.agree()
        return request

    def stop(self, how: signal.Signals = signal.SIGKILL) -> float:
        struck_at = now()
        if self.alive:
            self.run.stopped_at = struck_at
        self.signal(how)
        return struck_at

    def pause(self) -> float:
        struck_at = now()
        self.run.pauses.append((struck_at, float("inf")))
        self.signal(signal.SIGSTOP)
        return struck_at

    def resume(self) -> None:
        self.signal(signal.SIGCONT)
        self.run.pauses[-1] = (self.run.pauses[-1][0], now())

    def signal(self, how: signal.Signals) -> None:
        """To all of the browser's processes, so that none can say goodbye for the others."""
        if self.browser.process.poll() is not None:
            return
        family = family_of(self.browser.process.pid)
        for each in (signal.SIGSTOP, how):
            for pid in family:
                with suppress(ProcessLookupError):
                    os.kill(pid, each)

    def _follow(self, run: Run) -> None:
        while True:
            time.sleep(_POLL_S)
            with self._turn:
                if run.stopped_at is not None:
                    return
                try:
                    self._collect(run)
                except (AssertionError, OSError, ValueError):
                    if run.stopped_at is None:  # or else it was killed meanwhile
                        raise

    def _collect(self, run: Run) -> None:
        for event in json.loads(self.browser.evaluate("window.takeEvents()")):
            if "request" in event:
                event["request"] = f"{len(self.runs)}-{event['request']}"
            self.note(run, json.dumps(event).encode())
            run.events[-1]["at"] = event["at"]


class TabCall(Call):
    """A call of tabs. Its first tab starts the meeting."""

    def __init__(self, folder: Path, network: Network, **place: Any) -> None:
        super().__init__(folder, network)
        old = self.rendezvous
        self.server = Server(old.machine, network, old.program, old.log, None, **place)
        self.rendezvous = self.server
        self.tabs: list[Tab] = []
        self.camera = ""  # an ffmpeg source for later browsers. With none they have no devices
        # These three are for later browsers too.
        self.sound: SoundServer | None = None
        self.chromium_flags: list[str] = []
        self.firefox_preferences: dict[str, object] = {}

    def __exit__(self, *_: object) -> None:
        for tab in self.tabs:
            tab.stop() if tab.runs else tab.signal(signal.SIGKILL)
        super().__exit__()

    def open_browser(self, kind: str, network: Network | None = None, name: str = "") -> Tab:
        """`kind` is "chromium" or "firefox". It joins nothing yet."""
        settings = Settings(self.sound.environment if self.sound else [], self.chromium_flags,
                            self.firefox_preferences)
        tab = Tab(name or name_of(len(self.tabs)), kind, self.folder, network or self.network,
                  self._pump, self._ledger, self.server.url, self.camera, settings)
        self.tabs.append(tab)
        return tab

    def enter(self, tab: Tab) -> Tab:
        """Joins, or joins again, and waits until it is connected."""
        tab.join(self.invite or self.server.url)
        self.peers[tab.name] = tab
        wait_until(lambda: tab.state == "connected", f"{tab} to connect", LOADS_WITHIN_S)
        self.invite = tab.link
        return tab

    def add_native(self, name: str, network: Network | None = None, **options: object) -> Peer:
        """A run of the program, which joins by the meeting's link, or starts it and gives one."""
        starts = not self.invite
        # A browser reaches no loopback address.
        usual = {"listen": "0.0.0.0:0", "servers": f"{self.server.host_name}:7100"}
        common, self.network = self.network, network or self.network
        peer = self.add(name, True, **(usual | options))
        self.network = common
        if starts:
            self.invite = peer.wait_for("link")["link"]
        wait_until(lambda: peer.state == "connected", f"{peer} to connect", LOADS_WITHIN_S)
        return peer

    def meet(self, *kinds: str) -> list[Tab]:
        """All the browsers start first, since that takes the cores that a call needs."""
        tabs = [self.open_browser(kind) for kind in kinds]
        return [self.enter(tab) for tab in tabs]


def family_of(ancestor: int) -> list[int]:
    parents = {}
    for process in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):  # it has just ended
            stat = Path("/proc", process, "stat").read_text()
            parents[int(process)] = int(stat.rpartition(")")[2].split()[1])
    family = [ancestor]
    for member in family:
        family += [pid for pid, parent in parents.items() if parent == member]
    return family
