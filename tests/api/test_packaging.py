"""An application outside the checkout gets the library in each documented way, and joins a call."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import BUILD, ROOT, Call
from harness.clock import PATIENCE_S
from harness.programs import is_sanitized

pytestmark = pytest.mark.skipif(
    is_sanitized(),
    reason="a sanitized library links only into sanitized programs",
)


def run(*command: object, **environment: str) -> str:
    done = subprocess.run(
        list(map(str, command)), env=os.environ | environment, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def build_example(folder: Path, setting: str) -> Path:
    source = shutil.copytree(ROOT / "examples/greeter", folder / "greeter")
    run("cmake", "-S", source, "-B", folder / "built", "-G", "Ninja", f"-D{setting}")
    run("cmake", "--build", folder / "built")
    return folder / "built"


def greet(call: Call, program: Path, name: str) -> subprocess.Popen[bytes]:
    process = call.network.spawn(
        ["env", f"XDG_STATE_HOME={call.folder}", program, call.invite, name]
    )
    call.peers["ada"].wait_for("applied", 0, PATIENCE_S, text="hello", **{"from": name})
    return process


def assert_both_greeters_work(call: Call, built: Path) -> None:
    (ada,) = call.gather(1)
    call.speak(ada)
    assert greet(call, built / "greeter-c", "c").wait(PATIENCE_S) == 0
    greeter = greet(call, built / "greeter", "c++")
    ada.wait_for("applied", text="I hear ada")
    ada.request("chat", text="bye")
    assert greeter.wait(PATIENCE_S) == 0
    ada.wait_for("applied", 0, PATIENCE_S, kind="leave", **{"from": "c++"})

    ada.request("who_may_chat", to="moderators").acked()
    for name in "greeter-c", "greeter":
        refused = call.network.spawn(
            ["env", f"XDG_STATE_HOME={call.folder}", built / name, call.invite, name])
        assert refused.wait(PATIENCE_S) == 1


def test_an_installed_copy_serves_cmake(call: Call, tmp_path: Path) -> None:
    prefix = tmp_path / "prefix"
    run("cmake", "--install", BUILD, "--prefix", prefix)
    call.program = prefix / "bin/lanternhall"
    assert_both_greeters_work(call, build_example(tmp_path, f"CMAKE_PREFIX_PATH={prefix}"))


def test_each_minor_version_has_its_own_soname() -> None:
    library = (BUILD / "src/api/liblanternhall.so").resolve()
    assert f"soname: [{library.stem}]" in run("readelf", "--dynamic", library, LC_ALL="C")


def test_the_debian_package_serves_pkg_config(call: Call, tmp_path: Path) -> None:
    run("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", tmp_path)
    (package,) = tmp_path.glob("lanternhall_*.deb")
    assert "libsodium" in run("dpkg-deb", "--field", package, "Depends")
    run("dpkg-deb", "--extract", package, tmp_path / "root")
    call.program = tmp_path / "root/usr/bin/lanternhall"

    (meet,) = tmp_path.glob("lanternhall-meet_*.deb")
    assert "gstreamer" not in run("dpkg-deb", "--field", package, "Depends")
    assert "lanternhall (=" in run("dpkg-deb", "--field", meet, "Depends")
    run("dpkg-deb", "--extract", meet, tmp_path / "root")
    assert run(f"{call.program}-meet", "--version") == run(BUILD / "lanternhall-meet", "--version")

    (description,) = tmp_path.glob("root/usr/lib/**/lanternhall.pc")
    flags = run(
        "pkg-config", "--cflags", "--libs", "lanternhall", PKG_CONFIG_PATH=str(description.parent)
    ).split()
    example = tmp_path / "root/usr/share/doc/lanternhall/examples/greeter"
    run("cc", "-std=c99", "-Werror", example / "greeter.c", *flags, "-o", tmp_path / "greeter-c")
    run("c++", "-std=c++20", example / "greeter.cpp", *flags, "-o", tmp_path / "greeter")
    assert_both_greeters_work(call, tmp_path)


@pytest.mark.cpu_bound
def test_a_git_url_serves_fetch_content(call: Call, tmp_path: Path) -> None:
    origin = tmp_path / "origin"
    for folder in ("cmake", "include", "src"):
        shutil.copytree(ROOT / folder, origin / folder)
    shutil.copy(ROOT / "CMakeLists.txt", origin)
    git = ["git", "-C", origin, "-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    run(*git, "init", "--initial-branch=main")
    run(*git, "add", ".")
    run(*git, "commit", "--no-gpg-sign", "--message=The working tree")
    built = build_example(tmp_path, f"LANTERNHALL_GIT={origin.as_uri()}")
    assert_both_greeters_work(call, built)

    run("cmake", "--install", built, "--prefix", tmp_path / "prefix")
    assert list(tmp_path.glob("prefix/lib*/**/liblanternhall.so.*"))

    commands = run("ninja", "-C", built, "-t", "commands").splitlines()
    compiled = [command for command in commands if " -c " in command]
    assert all((" -O3 " in command) == ("lanternhall-src/src" in command) for command in compiled)
