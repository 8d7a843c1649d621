"""A Chromium with one page, behind the program's JSON lines: `page PROFILE NAME LINK FLAG...`.

The browser stays in this process's group, so one signal kills or pauses all of it.
"""

import itertools
import json
import subprocess
import sys
import threading
from collections.abc import Iterator

from tests.outside.process import DIES_WITH_US
from tests.outside.record import Json

FLAGS = """headless no-sandbox disable-gpu no-first-run disable-background-networking mute-audio
    disable-component-update disable-sync disable-dev-shm-usage remote-debugging-pipe
    use-fake-device-for-media-stream use-fake-ui-for-media-stream window-size=900,600
    autoplay-policy=no-user-gesture-required enable-logging=stderr""".split()
# It drives the stock page and service/app.html alike. Answers are what the SDK's promises give.
DRIVER = """
const print = (event) => report(JSON.stringify(event));
const texts = (selector) => [...document.querySelectorAll(selector)].map((one) => one.textContent);
addEventListener("lanternhall", ({ detail }) => {
  const event = JSON.parse(detail);
  if (!("request" in event)) print(event);
});
const joining = setInterval(() => {
  if (document.body?.dataset.screen !== "preview") return;
  clearInterval(joining);
  document.querySelector("#name").value = NAME;
  document.querySelector("#join").click();
}, 50);
const joined = new Promise((resolve) => setInterval(
  () => document.body?.dataset.screen === "meeting" && resolve(), 50,
)).then(() => window.app ?? import(new URL("bundle/page.js", document.baseURI)));
const submit = (call, { request, ...line }) => {
  if (line.do === "devices") {
    return Promise.all(["microphone", "camera"].map((device) => call.devices.set(device, true)));
  }
  if (line.do !== "hand") return call.request(line);
  return call.request(
    line.raised ? { do: "raise_hand" } : { do: "lower_hand", target: line.target ?? NAME });
};
window.take = async (line) => {
  const { call } = await joined;
  const { request } = line;
  if (line.do === "stats") {
    print({ event: "stats", hands: texts("#hands .name"), people: texts("#roster .name"),
            chat: texts("#log .chat .text").slice(-50), media: await lanternhallStatistics() });
  } else if (line.do === "minutes") {
    print({ event: "minutes", text: await call.signedMinutes() });
  } else {
    submit(call, line).then(
      ({ index }) => print({ event: "acked", request, index }),
      ({ constructor: { name }, message: why }) =>
        print({ event: name.toLowerCase(), request, why }));
  }
};
"""


class DevTools:
    def __init__(self, flags: list[str]) -> None:
        self._browser = subprocess.Popen(
            [*DIES_WITH_US, "sh", "-c", 'exec chromium "$@" 3<&0 4>&1 <&- >&2', "sh",
             *(f"--{flag}" for flag in flags)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self._numbers = itertools.count(1)
        self._session: Json = {}
        self.messages = self._read()
        target = self.ask("Target.createTarget", url="about:blank")
        self._session = self.ask("Target.attachToTarget", flatten=True, **target)

    def tell(self, method: str, **parameters: object) -> int:
        assert self._browser.stdin
        number = next(self._numbers)
        message = {"id": number, "method": method, "params": parameters, **self._session}
        self._browser.stdin.write(json.dumps(message).encode() + b"\0")
        return number

    def ask(self, method: str, **parameters: object) -> Json:
        number = self.tell(method, **parameters)
        return dict(next(each for each in self.messages if each.get("id") == number)["result"])

    def _read(self) -> Iterator[Json]:
        assert self._browser.stdout
        unread = b""
        while more := self._browser.stdout.read(1 << 16):
            *whole, unread = (unread + more).split(b"\0")
            yield from map(json.loads, whole)


def main(profile: str, name: str, link: str, *flags: str) -> None:
    page = DevTools([*FLAGS, *flags, f"user-data-dir={profile}"])
    page.ask("Page.enable")
    page.ask("Runtime.enable")
    page.ask("Runtime.addBinding", name="report")
    page.ask("Page.addScriptToEvaluateOnNewDocument",
             source=f"{{ const NAME = {json.dumps(name)}; {DRIVER} }}")
    page.ask("Page.navigate", url=link)

    def pass_on_requests() -> None:
        for line in sys.stdin:
            page.tell("Runtime.evaluate", expression=f"void take({line})")

    events = (json.loads(each["params"]["payload"]) for each in page.messages
              if each.get("method") == "Runtime.bindingCalled")
    for count, event in enumerate(events):
        if count == 0:  # Only now is the page known to be there.
            threading.Thread(target=pass_on_requests, daemon=True).start()
        print(json.dumps(event), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
