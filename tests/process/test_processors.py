"""The program on processors that claim more than they can run, under qemu."""

import platform
from pathlib import Path

import pytest

from harness import PROGRAM, Call
from harness.programs import is_sanitized

pytestmark = pytest.mark.skipif(
    platform.machine() != "x86_64" or is_sanitized(),
    reason="needs x86-64, and qemu cannot map a sanitizer's memory",
)
LIBRARIES_ASSUME_SSSE3 = pytest.mark.xfail(
    strict=True, reason="OpenSSL, libsodium and ISA-L take later instructions to imply SSSE3")


@pytest.mark.parametrize("processor", [
    "Haswell,-xsave", "Haswell,-movbe", "kvm64,+aes", "qemu64", "Haswell",
    pytest.param("kvm64,+pclmulqdq", marks=LIBRARIES_ASSUME_SSSE3),
    pytest.param("kvm64,+aes,+pclmulqdq", marks=LIBRARIES_ASSUME_SSSE3),
    pytest.param("kvm64,+aes,+pclmulqdq,+sse4.1", marks=LIBRARIES_ASSUME_SSSE3),
])
def test_a_guest_joins_and_chats(call: Call, tmp_path: Path, processor: str) -> None:
    call.gather(1)
    call.program = tmp_path / "emulated"
    call.program.write_text(f'#!/bin/sh\nexec qemu-x86_64 -cpu {processor} "{PROGRAM}" "$@"\n')
    call.program.chmod(0o755)
    call.add().chat().acked()
