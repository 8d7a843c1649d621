"""Groups of three servers on one address, which `lanternhall groups` runs."""

import subprocess
from pathlib import Path

from .clock import wait_until
from .network import Network
from .programs import PROGRAM


class Groups:
    def __init__(self, network: Network, folder: Path, ip: str, page: Path) -> None:
        self.network, self.folder, self._ip, self._page = network, folder, ip, page
        self.file, self.log = folder / "groups", folder / "groups.log"
        self.url = f"http://{ip}:8080"
        self.count = 0
        self.dead_ip = ""  # of a last group, which nobody runs, and which nearly every call draws

    def names(self, group: int, ip: str = "") -> str:
        return ",".join(f"{ip or self._ip}:{7100 + 3 * group + place}" for place in range(3))

    def _write(self, weights: tuple[int, ...]) -> None:
        self.count = len(weights)
        draft = self.file.with_suffix(".new")
        lines = [(weight, self._ip) for weight in weights]
        lines += [(1_000_000, self.dead_ip)] if self.dead_ip else []
        draft.write_text("".join(
            f"{weight} {self.names(group, ip)} "
            + ",".join(f"http://{ip}:{8080 + 3 * group + place}" for place in range(3)) + "\n"
            for group, (weight, ip) in enumerate(lines)))
        draft.rename(self.file)

    def start(self, *weights: int) -> None:
        self._write(weights)
        with self.log.open("ab") as log:
            self._process = self.network.spawn([
                PROGRAM, "groups", "--groups-file", self.file, "--state-dir", self.folder / "state",
                "--key-file", self.folder / "key", "--page-url", self.url, "--host", self._ip, "--",
                "--page-dir", self._page, "--threads", 1], stdout=log, stderr=log)
        self._await_all()

    def stop(self) -> None:
        """Its servers have freed their ports when this returns."""
        self._process.terminate()
        assert self._process.wait() == 0

    def weigh(self, *weights: int) -> None:
        """Further weights add groups."""
        self._write(weights)
        self._await_all()

    def _await_all(self) -> None:
        wait_until(lambda: self.log.read_text().count("has caught up") >= 3 * self.count
                   and self.listed() == self.file.read_text(), "every group", 60)

    def _output_of(self, *command: object) -> str:
        return self.network.spawn(command, stdout=subprocess.PIPE).communicate()[0].decode()

    def listed(self) -> str:
        return self._output_of("curl", "--noproxy", "*", f"{self.url}/groups")

    def records(self, group: int) -> str:
        """What its first server says of the calls that it stores."""
        return self._output_of(PROGRAM, "records", "--state-dir",
                               self.folder / f"state/{self._ip}-{7100 + 3 * group}")
