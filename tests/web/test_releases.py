"""The page's files never change under their release's name."""

import gzip
import re
import subprocess
from pathlib import Path

import pytest

from harness import PROGRAM
from tests.web.test_gateway import Server, fetch, serving


@pytest.fixture
def folder(tmp_path: Path) -> Path:
    (tmp_path / "page").mkdir()
    for name, text in {"index.html": "<head><script src=page.js>", "page.js": "first",
                       "core.wasm": "module", "core.wasm.br": "packed"}.items():
        (tmp_path / "page" / name).write_text(text)
    return tmp_path / "page"


def base_of(server: Server) -> str:
    (base,) = re.findall('<base href="(/r/.+?/)">', fetch(server, "/").read().decode())
    return str(base)


def test_only_a_file_under_its_releases_name_may_be_kept_for_good(folder: Path) -> None:
    with serving(folder) as server:
        base = base_of(server)
        file = fetch(server, f"{base}page.js")
        assert file.read() == b"first" and "immutable" in file.headers["Cache-Control"]
        for target, status in {"/": 200, "/page.js": 200, base: 404, f"{base}index.html": 404,
                               f"{base}none.js": 404, "/r/0123/page.js": 404}.items():
            response = fetch(server, target)
            assert (response.status, response.headers["Cache-Control"]) == (status, "no-cache")


def test_a_releases_name_depends_on_its_files_and_on_nothing_else(folder: Path) -> None:
    with serving(folder) as first, serving(folder, "--page-url", "https://a.example") as second:
        assert base_of(first) == base_of(second)
        (folder / "page.js").write_text("second")
        with serving(folder) as upgraded:
            assert base_of(upgraded) != base_of(first)
            tag = fetch(first, "/").headers["ETag"]
            assert fetch(upgraded, "/", If_None_Match=tag).status == 200


def test_brotli_is_sent_where_the_build_made_it_and_the_browser_takes_it(folder: Path) -> None:
    with serving(folder) as server:
        module = fetch(server, "/core.wasm", Accept_Encoding="gzip, br")
        assert (module.headers["Content-Encoding"], module.read()) == ("br", b"packed")
        for target, codings in ("/core.wasm", "gzip, br;q=0"), ("/page.js", "gzip, br"):
            response = fetch(server, target, Accept_Encoding=codings)
            assert gzip.decompress(response.read()) == (folder / target[1:]).read_bytes()


def test_an_export_has_what_the_server_serves_and_keeps_earlier_releases(folder: Path) -> None:
    root = folder.with_name("root")
    export: list[str | Path] = [PROGRAM, "export-page", root, "--page-dir", folder]
    subprocess.run(export, check=True)
    with serving(folder) as server:
        base = base_of(server)
        for target in "/index.html", f"{base}page.js", f"{base}core.wasm":
            assert (root / target[1:]).read_bytes() == fetch(server, target).read()
    (folder / "page.js").write_text("second")
    subprocess.run(export, check=True)
    assert base not in (root / "index.html").read_text()
    assert (root / base[1:] / "page.js").read_text() == "first"
