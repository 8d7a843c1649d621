"""Builds a made-up next release, to test an upgrade before there is one.

It changes what docs/formats.md says that a release may change:

- a field: each line of chat has one more extension, and a member that knows it says so;
- a message: a member sends a new kind to the others after each of its own lines;
- an event: under new rules, the host logs a new kind of entry before each line;
- the store's format, and the page's files.

Only .cpp files are edited. They are compiled with the commands of an existing build, and linked
ahead of its libraries, so this takes seconds.

    python3 -m tests.upgrade.next_release program|page
"""

import fcntl
import re
import shlex
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BUILD, ROOT
from harness.tabs import PAGE

(THIS,) = re.findall(r"project\(lanternhall VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())
_MAJOR, _MINOR, _PATCH = map(int, THIS.split("."))
NEXT = f"{_MAJOR}.{_MINOR + 1}.0"
SAW_FIELD, SAW_MESSAGE = "a new field came from ", "a new message came from "
# The `to` of the new event, whose kind is "other".
NEW_EVENT = "a new event"

_IS_NEXT = "release >= this_release()"
# In each file, a text that occurs once, and what replaces it. `@` stands for that text.
EDITS = [
    ("core/base/release.cpp", f"of({_MAJOR}, {_MINOR}, {_PATCH})",
     f"of({_MAJOR}, {_MINOR + 1}, 0)"),
    ("runtime/keeper/store_file.cpp", "format_of(Release /*release*/) { return ",
     f"format_of(Release release) {{ return ({_IS_NEXT}) + "),
    ("core/log/store/entry.cpp", "Rules rules_of(Release release) {",
     f"@ if ({_IS_NEXT}) return Rules(int(Rules::kLatest) + 1);"),
    ("core/log/store/entry.cpp", "entry.kind < EntryKind::kCount",
     "entry.kind <= EntryKind::kCount"),
    ("core/log/replication/replication.cpp", "void Replication::append(Entry entry) {", """@
     if (entry.kind == EntryKind::kChat && replica_.ledger().rules() > Rules::kLatest)
       append({.kind = EntryKind::kCount, .author = entry.author});"""),
    ("core/membership/ledger.cpp", "if (entry.is_blank) last_blank_ = applied_;", f"""@
     if (entry.kind == EntryKind::kCount) {{
       Applied event = next_event(EventKind{{200}}, *device(entry.author.member));
       event.text = "{NEW_EVENT}";
       return {{Verdict::kAccepted, entry.author.member, event}};
     }}"""),
    ("core/log/delivery/drafting.cpp", "if (has_text(entry.kind)) entry.text = request.text;", """@
     static constexpr uint8_t kExtension9000[]{0xa8, 0x46, 1, 7};
     if (entry.kind == EntryKind::kChat) entry.unknown_extensions.bytes = kExtension9000;"""),
    ("core/log/applier.cpp", "Outcome outcome = replica_.apply(entry);", f"""@
     if (outcome.event && !entry.unknown_extensions.bytes.empty())
       replica_.context.driver.warn("{SAW_FIELD}" + outcome.event->from);
     if (entry.kind == EntryKind::kChat && entry.author == replica_.run()) {{
       Message message(Channel::kLog);
       message.fixed(MessageType{{200}});
       for (const Contact& contact : replica_.transport.contacts())
         replica_.transport.send(contact.id, message);
     }}"""),
    ("core/log/control_log.cpp",
     "void ControlLog::on_message(const Contact& from, Reader& body) {", f"""@
     if (Reader(body).fixed<MessageType>() == MessageType{{200}}) {{
       if (const Member* sender = roster().find(from.id))
         replica_.context.driver.warn("{SAW_MESSAGE}" + sender->name);
       return;
     }}"""),
]


def edited_sources() -> dict[Path, str]:
    texts: dict[Path, str] = {}
    for name, old, new in EDITS:
        path = ROOT / "src" / name
        text = texts.get(path) or path.read_text()
        assert text.count(old) == 1, f"EDITS in {__file__} must follow {name}, which had: {old}"
        texts[path] = text.replace(old, new.replace("@", old))
    return texts


def _relink(build: Path, target: str, output: Path) -> None:
    listing = subprocess.check_output(["ninja", "-t", "commands", target], cwd=build, text=True)
    commands = listing.splitlines()

    def compile_edited(path: Path, text: str) -> list[str]:
        # The page has no store.
        command = next((each for each in commands if each.endswith(f" -c {path}")), None)
        if command is None:
            return []
        source = build / "next-release" / path.name
        source.write_text(text)
        flags = shlex.split(command.partition(" -MD ")[0])
        subprocess.run([*flags, "-w", "-o", f"{source}.o", "-c", source], cwd=build, check=True)
        return [f"{source}.o"]

    sources = edited_sources()
    with ThreadPoolExecutor() as pool:
        objects: list[str] = sum(pool.map(compile_edited, sources, sources.values()), [])
    link = shlex.split(commands[-1].split(" && ")[1])
    place = link.index("-o")
    link[place:place + 2] = [*objects, "-o", str(output)]
    subprocess.run(link, cwd=build, check=True)


def _up_to_date(build: Path, target: str, original: str) -> Path:
    output = build / "next-release" / original
    output.parent.mkdir(exist_ok=True)
    with output.with_name("lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        newest = max(path.stat().st_mtime for path in (build / original, Path(__file__)))
        if not output.exists() or output.stat().st_mtime < newest:
            _relink(build, target, output)
    return output


def next_program() -> Path:
    return _up_to_date(BUILD, "lanternhall", "lanternhall")


def next_module() -> Path:
    return _up_to_date(PAGE.parent, "module", "module.wasm")


def write_next_page(folder: Path) -> Path:
    shutil.copytree(PAGE, folder, dirs_exist_ok=True)
    shutil.copy(next_module(), folder / "peer/core.wasm")
    (folder / "peer/core.wasm.br").unlink()
    return folder


if __name__ == "__main__":
    print({"program": next_program, "page": next_module}[sys.argv[1]]())
