"""Records what a release's page and server store of one meeting, for test_released_pages.py.

    LANTERNHALL_BUILD=BUILD PYTHONPATH=tools python3 -m tests.upgrade.record_pages RELEASE.tar.xz

BUILD is that release's build folder, with its page.
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import ImpairedNetwork, wait_until
from harness.programs import PROGRAM
from harness.tabs import TabCall, with_lan
from tests.pages.chaired_meeting import click
from tests.pages.hand import press
from tests.upgrade.archives import applied

# Everything that the page's origin has stored, as JSON.
DUMP = """(async () => {
  const done = (request) => new Promise(
    (resolve) => (request.onsuccess = () => resolve(request.result)));
  const databases = [];
  for (const { name, version } of await indexedDB.databases()) {
    const database = await done(indexedDB.open(name));
    const [store] = database.objectStoreNames;
    const read = (how) => done(database.transaction(store).objectStore(store)[how]());
    databases.push({ name, version, store,
                     keys: await read("getAllKeys"), values: await read("getAll") });
  }
  return JSON.stringify({ databases, local: { ...localStorage } },
    (_, value) => (value instanceof Uint8Array ? { bytes: [...value] } : value));
})()"""


def record(folder: Path) -> None:
    """The chair is a tab. She removes a guest and promotes another. They vote, and leave."""
    with ImpairedNetwork() as network, \
            TabCall(folder, with_lan(network), page=PROGRAM.with_name("page")) as call:
        [chair] = call.meet("chromium")
        guest, heckler = call.add_native("bo"), call.add_native("cy")
        for peer in chair, guest, heckler:
            peer.request("chat", text=f"said by {peer.name} before the upgrade").acked()
        chair.request("kick", target=heckler.name).acked()
        chair.evaluate("document.querySelector('#roster .promote:not([hidden])').click()")
        chair.agree()
        wait_until(lambda: all(one["moderator"] for one in guest.stats()["members"]), "his rights")
        vote = guest.request("open_vote", question="A new roof?").acked()["index"]
        guest.request("vote", vote=vote, choice="No").acked()
        click(chair, "#choices-of-vote button")
        guest.wait_for("applied", kind="ballot", choice="Yes")
        guest.request("close_vote").acked()
        chair.wait_for("applied", index=guest.chat().acked()["index"])
        link = chair.link
        guest.request("leave")
        chair.wait_for_member("leave", guest)
        events = applied(chair)
        press(chair, "#leave")
        chair.agree()
        chair.wait_for("state", state="left")
        notes = {"link": link, "events": events, "storage": chair.evaluate(DUMP)}
        call.rendezvous.kill()
    (folder / "call.json").write_text(json.dumps(notes))


def without_pages(file: tarfile.TarInfo) -> tarfile.TarInfo | None:
    """A server that kept its release's page would go on serving that, and not the one to test."""
    return None if Path(file.name).name == "pages" else file


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(sys.argv[1], "w:xz") as archive:
        record(Path(scratch))
        for name in "call.json", "rendezvous.state":
            archive.add(Path(scratch, name), name, filter=without_pages)


if __name__ == "__main__":
    main()
