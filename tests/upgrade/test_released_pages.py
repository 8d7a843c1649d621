"""What a release's page stored in the browser opens whole in this one. record_pages.py made it."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest

from harness import ImpairedNetwork
from harness.tabs import TabCall, with_lan
from tests.pages.chaired_meeting import click, saved
from tests.upgrade.archives import applied

RESTORE = """(async (text) => {
  const { databases, local } = JSON.parse(
    text, (_, value) => (value?.bytes ? Uint8Array.from(value.bytes) : value));
  Object.assign(localStorage, local);
  for (const { name, version, store, keys, values } of databases) {
    const opening = indexedDB.open(name, version);
    opening.onupgradeneeded = () => {
      const made = opening.result.createObjectStore(store);
      keys.forEach((key, at) => made.put(values[at], key));
    };
    await new Promise((resolve) => (opening.onsuccess = resolve));
    opening.result.close();
  }
})(%s)"""


@pytest.mark.cores(3)
@pytest.mark.parametrize("release", ["6a65ae84", "87c52bc2"])
def test_a_chair_keeps_her_minutes_her_rights_and_every_index(
    network: ImpairedNetwork, tmp_path: Path, release: str
) -> None:
    with TabCall(tmp_path, with_lan(network)) as call:
        server = call.server
        server.kill()
        shutil.rmtree(tmp_path / "rendezvous.state")
        with tarfile.open(Path(__file__).with_name(f"{release}-page.tar.xz")) as archive:
            archive.extractall(tmp_path)
        notes = json.loads((tmp_path / "call.json").read_text())
        moved = network.spawn([server.program, "rendezvous", "--listen", "127.0.0.1:7100",
                               "--state-dir", tmp_path / "rendezvous.state", "--moved"])
        assert moved.wait() == 0
        server.launch()
        call.invite = notes["link"]
        chair = call.open_browser("chromium")
        chair.visit(server.url)
        chair.evaluate(RESTORE % json.dumps(notes["storage"]))

        chair.visit(call.invite)
        click(chair, "#save-kept")
        minutes = saved(chair, "minutes-*.txt").read_text()
        lines = [event["text"] for event in notes["events"] if event["kind"] == "chat"]
        assert [line for line in lines if line in minutes] == lines != []

        call.enter(chair)
        # Her removal of a guest switched the lobby on, so only a moderator can let this one in.
        chair.evaluate(
            """import("./bundle/page.js").then(({act}) => act({do: "door", to: "open"}))""")
        newcomer = call.add_native("di")
        assert newcomer.chat().acked()["index"] > len(notes["events"])
        assert applied(chair)[:len(notes["events"])] == notes["events"]
