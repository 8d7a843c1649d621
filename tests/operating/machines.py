"""Emulated Debian machines on one bridge, in a network namespace that has no way out."""

import subprocess
import tempfile
from pathlib import Path

from harness import ROOT, Network, wait_until

IMAGE = ROOT / "build-machine"
DOMAIN = "meet.local"
ADDRESSES = {"a": "192.0.2.201", "b": "192.0.2.202", "c": "192.0.2.203"}
HOSTS = "127.0.0.1 localhost\n" + "".join(
    f"{address} {name}.{DOMAIN} {name}\n" for name, address in ADDRESSES.items()) + "".join(
    f"{address} {DOMAIN}\n" for address in ADDRESSES.values())
# It only has to end a hang. Installing certbot takes over ten minutes on half of a core.
SLOW_S = 2400
_SET_UP = """
PATH=$PATH:/usr/sbin:/sbin
mount --bind "$0" /etc/hosts
ip link set lo up
ip link add lan up type bridge
for host in $(seq 20); do ip address add 192.0.2.$host/24 dev lan; done
for tap in a b c; do ip tuntap add tap-$tap mode tap; ip link set tap-$tap master lan up; done
ip route add default dev lan
echo ready
exec sleep infinity
"""


class Site(Network):
    def __init__(self, folder: Path) -> None:
        super().__init__("192.0.2", "127.2.0")
        self.folder = folder
        (folder / "hosts").write_text(HOSTS)
        unshare = ["unshare", "--user", "--map-root-user", "--net", "--mount"]
        holder = self.spawn([*unshare, "sh", "-ec", _SET_UP, folder / "hosts"],
                            stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline() == b"ready\n"
        self._entry = ["nsenter", f"--target={holder.pid}", "-U", "-n", "-m",
                       "--preserve-credentials"]

    def run(self, *command: object, given: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        return subprocess.run([*self._entry, *map(str, command)], input=given, capture_output=True,
                              timeout=SLOW_S)


class Machine:
    """It boots from a fresh copy of the disk."""

    def __init__(self, site: Site, name: str) -> None:
        self.host_name = f"{name}.{DOMAIN}"
        self._address = ADDRESSES[name]
        self._site = site
        self._ssh = ["ssh", "-F", IMAGE / "ssh/config", "-i", IMAGE / "key",
                     f"root@{self.host_name}"]
        console = Path(tempfile.mkdtemp(prefix=name, dir=site.folder)) / "console"
        self._process = site.spawn([
            "qemu-system-x86_64", "-accel", "tcg", "-cpu", "Westmere", "-m", 1024, "-nodefaults",
            "-display", "none", "-serial", f"file:{console}", "-device", "virtio-rng-pci",
            "-drive", f"file={IMAGE / 'disk.img'},format=raw,if=virtio,snapshot=on",
            "-netdev", f"tap,id=lan,ifname=tap-{name},script=no,downscript=no",
            "-device", f"virtio-net-pci,netdev=lan,mac=52:54:00:00:00:0{name}",
            "-kernel", IMAGE / "kernel", "-initrd", IMAGE / "initrd", "-append",
            f"root=/dev/vda rw console=ttyS0 net.ifnames=0 systemd.hostname={name} "
            "systemd.journald.forward_to_console=1 "
            f"ip={self._address}::192.0.2.1:255.255.255.0:{name}:eth0:off"])

    def wait_for_boot(self) -> None:
        wait_until(lambda: self._site.run(*self._ssh, "true").returncode == 0,
                   f"{self.host_name} to boot", SLOW_S)
        # Debian's installer and cloud images give a machine's own name this loopback address.
        self.run("cat >/etc/hosts", HOSTS.replace(self._address, "127.0.1.1").encode())

    def run(self, script: str, given: bytes = b"") -> str:
        done = self._site.run(*self._ssh, f"set -e\n{script}", given=given)
        assert done.returncode == 0, f"{script}\n{(done.stdout + done.stderr).decode()}"
        return done.stdout.decode()

    def destroy(self) -> None:
        self._process.kill()
        self._process.wait()
