"""A backend as the manual describes it: openssl's key, PyJWT's grants and the owner's commands."""

import json
import subprocess
import time
from pathlib import Path
from typing import Self

import jwt

from .network import Network
from .programs import PROGRAM


def run(*words: object, network: Network | None = None,
        under: tuple[str, ...] = ()) -> tuple[int, str]:
    """The program's exit code, and its stdout or else its stderr."""
    command = [str(word) for word in (*under, PROGRAM, *words)]
    pipe = subprocess.PIPE
    process = (network.spawn(command, stdout=pipe, stderr=pipe) if network
               else subprocess.Popen(command, stdout=pipe, stderr=pipe))
    output, errors = process.communicate(timeout=60)
    return process.returncode, (errors if process.returncode else output).decode()


class Backend:
    def __init__(self, network: Network, folder: Path, rendezvous: str, *options: str) -> None:
        self._network = network
        self.key = folder / "owner.pem"
        subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", self.key],
                       check=True)
        code, text = run("create", "--rendezvous", rendezvous, "--owner", self.key, *options,
                         network=network)
        assert code == 0, text
        self.call: dict[str, str] = json.loads(text)

    @classmethod
    def of(cls, network: Network, key: Path, call: dict[str, str]) -> Self:
        """The backend of a call that exists already."""
        backend = cls.__new__(cls)
        backend._network, backend.key, backend.call = network, key, call
        return backend

    def grant(self, device: str, account: str, name: str, **claims: object) -> str:
        usual = {"aud": self.call["call"], "device": device, "sub": account, "name": name,
                 "iat": time.time(), "exp": int(time.time()) + 300}
        return jwt.encode(usual | claims, self.key.read_text(), algorithm="EdDSA")

    def order(self, *words: str, under: tuple[str, ...] = ()) -> tuple[int, str]:
        return run("order", *words, "--owner", self.key, "--invite", self.call["invite"],
                   network=self._network, under=under)
