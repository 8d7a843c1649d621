"""A meeting on a small internet: homes behind NATs, loss between them, and coturn."""

import json
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path

from harness import ROOT, broken_promises
from harness.internet import PUBLIC_V4, Internet, Machine, Nat
from harness.network import Rule
from harness.programs import BUILD
from harness.tabs import TabCall

SERVER = f"{PUBLIC_V4}.1"
BLOCK_UDP = "nft add rule ip router through meta l4proto udp drop"


@contextmanager
def meeting(internet: Internet, folder: Path, *options: object) -> Iterator[TabCall]:
    options = ("--urls", f"http://{SERVER}:8080", *options)
    with TabCall(folder, internet, listen="0.0.0.0", host_name=SERVER, options=options) as call:
        try:
            yield call
        finally:
            print(call.transcript())
        assert broken_promises(call) == []


def home(internet: Internet, nat: Nat = Nat.CONE, firewall: bool = True) -> Machine:
    return internet.machine_behind(internet.distance(internet.router(nat, firewall)))


def delay(internet: Internet, ms: float, loss: float = 0) -> Callable[[float], None]:
    """Between homes, and to and from the server. Returns what changes the loss."""
    impair = internet.spawn([BUILD / "impair"], subprocess.PIPE, subprocess.PIPE)

    def lose(share: float) -> None:
        rule = Rule(list(range(256)), list(range(256)), share, ms)
        assert impair.stdin and impair.stdout
        impair.stdin.write(json.dumps({"do": "rules", "rules": [asdict(rule)]}).encode() + b"\n")
        impair.stdin.flush()
        assert impair.stdout.readline()

    lose(loss)
    for chain in "INPUT", "FORWARD", "OUTPUT":
        internet.run(f"iptables --append {chain} --jump NFQUEUE")
    return lose


def start_coturn(internet: Internet, folder: Path, *urls: str) -> list[object]:
    """From the sample for operators. Gives the rendezvous's options, with {} for the host."""
    machine = internet.distance(internet.public_machine())
    secret, key, certificate = (folder / name for name in ("secret", "key.pem", "cert.pem"))
    secret.write_text("sesame\n")
    machine.run(f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=turn -keyout {key}"
                f" -addext subjectAltName=IP:{PUBLIC_V4}.2 -out {certificate} 2>/dev/null")
    machine.spawn(["turnserver", "-c", ROOT / "packaging" / "turnserver.conf",
                   "--static-auth-secret=sesame", "--tls-listening-port=443", f"--pkey={key}",
                   f"--cert={certificate}", f"--pidfile={folder}/pid", f"--db={folder}/db",
                   f"--log-file={folder}/turn.log", "--simple-log", "--no-stdout-log", "-v"])
    return ["--turn", ",".join(urls).replace("{}", f"{PUBLIC_V4}.2"), "--turn-secret-file", secret]
