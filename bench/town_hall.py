"""One large call of real processes, and perhaps of real pages, whose host is killed.

The programs join together, one of them speaks, and each then says a line. A sample of them record
what they hear. It exits with 1 if a promise was broken."""

import argparse
import resource
import statistics
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from harness import (Call, ImpairedNetwork, Loopback, Peer, Profile, broken_promises, now,
                     sleep_until, wait_until)
from harness.media import Floor
from harness.tabs import Tab, TabCall, with_lan

from .rtp_load import cpu_seconds, memory_mib
from .trials import Spread, print_target

MOST_MEMBERS = 500
RECORDERS = 40
CALM_S = 10
PATIENCE_S = 120
COUNT_CONNECTIONS = """window.connections = [];
    RTCPeerConnection = class extends RTCPeerConnection {
      constructor(...all) { super(...all); connections.push(this); }
    }"""


def wait_for_one_call(call: Call) -> Peer:
    def common_host() -> Peer | None:
        live = call.live()
        states = {(peer.state, peer.host_name) for peer in live}
        return next((peer for peer in live if states == {("connected", peer.name)}), None)

    host = wait_until(common_host, "all to be connected under one host", PATIENCE_S)
    assert host
    return host


def open_pages(call: TabCall, count: int) -> None:
    for tab in [call.open_browser("chromium") for _ in range(count)]:
        tab.run_in_each_page(COUNT_CONNECTIONS)
        call.enter(tab)


def start_programs(call: Call, count: int, within_s: float) -> list[Peer]:
    """Gives those that record."""
    recorders = []
    start = now()
    for number in range(count):
        sleep_until(start + within_s * number / count)
        records = number % -(-count // RECORDERS) == 0
        options: dict[str, object] = {} if records else {"audio_out": None, "video_out": None}
        # Among pages they only speak and listen, so that pages host and relay.
        if isinstance(call, TabCall):
            options |= {"listen": "0.0.0.0:0", "max_children": 0}
        peer = call.add(f"program{number}", True, **options)
        recorders += [peer] if records else []
    return recorders


def print_joins(call: Call) -> None:
    def seconds(peer: Peer) -> float:
        pressed = peer.run.latest.get("join_pressed", {"at": peer.run.started_at})
        return float(peer.wait_for("state", state="connected")["at"] - pressed["at"])

    joins = Spread.of(map(seconds, call.live()))
    starts = [peer.run.started_at for peer in call.live()]
    print(f"{joins.n} started within {max(starts) - min(starts):.1f} s, "
          f"and half had joined after {joins.p50:.2f} s.")
    print_target("Join p99, s", joins.p99, 2)


def print_costs(call: Call, host: Peer) -> None:
    pids = {peer: peer.run.process.pid for peer in call.live() if not isinstance(peer, Tab)}
    before = {peer: (now(), cpu_seconds(pid)) for peer, pid in pids.items()}
    sleep_until(now() + CALM_S)
    shares = {peer: 100 * (cpu_seconds(pids[peer]) - used) / (now() - since)
              for peer, (since, used) in before.items()}
    print(f"The median program takes {statistics.median(shares.values()):.1f}% of a core, and "
          f"{statistics.median(memory_mib(pid)['RssAnon'] for pid in pids.values()):.0f} MiB.")
    if host in shares:
        print_target("The host's % of a core", shares[host], 5)
    count = "connections.filter((one) => one.connectionState === 'connected').length"
    if links := sorted(tab.evaluate(count) for tab in call.live() if isinstance(tab, Tab)):
        print("Each page's connections:", *links)


def applaud(call: Call, within_s: float = 3) -> None:
    members, requests, start = call.live(), [], now()
    for number, member in enumerate(members):
        sleep_until(start + within_s * number / len(members))
        requests.append(member.chat())
    waits = [request.acked(PATIENCE_S)["at"] - request.sent_at for request in requests]
    print_target("A line from everyone: the longest wait, s", max(waits), 5)


def kill_host(call: Call, floor: Floor, recorders: list[Peer]) -> None:
    host = wait_for_one_call(call)
    listeners = [peer for peer in recorders if peer.alive and peer is not host]
    floor.holder = listeners[-1]
    call.wait_for_media(floor, listeners)
    struck_at = host.kill()
    gaps = Spread.of(call.gaps_ms(floor, listeners, struck_at).values())
    heir = wait_for_one_call(call)
    known_at = max(peer.wait_for("host", struck_at)["at"] for peer in call.live())
    print(f"{host} was killed, and {heir} hosts. All had a new host after "
          f"{known_at - struck_at:.2f} s, and the median audio gap was {gaps.p50:.0f} ms.")
    print_target(f"The longest audio gap of {gaps.n}, ms", gaps.max, 220)
    index = listeners[0].chat().acked(PATIENCE_S)["index"]
    for member in call.live():
        member.wait_for("applied", struck_at, PATIENCE_S, index=index)
        if isinstance(member, Tab):
            member.wait_to_get(listeners[-1].name, "audio")


def meet(call: Call, options: argparse.Namespace) -> list[str]:
    """Gives the broken promises."""
    if isinstance(call, TabCall):
        open_pages(call, options.pages)
    recorders = start_programs(call, options.programs, options.within_s)
    wait_for_one_call(call)
    print_joins(call)
    if len(call.live()) == MOST_MEMBERS:
        late = call.add("late")
        code = late.run.process.wait(PATIENCE_S)
        print(f"One more exits with {code}: {call.peers.pop(late.name).log.read_text().strip()}")
    floor = call.speak(recorders[-1], Profile(video_kbps=options.video_kbps))
    sleep_until(now() + CALM_S)
    print_costs(call, wait_for_one_call(call))
    applaud(call)
    for _ in range(options.kills):
        sleep_until(now() + CALM_S / 2)
        kill_host(call, floor, recorders)
    unrecorded = tuple(f"{peer} heard nothing" for peer in set(call.peers.values()) - {*recorders})
    return [finding for finding in broken_promises(call) if not finding.startswith(unrecorded)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=int, default=MOST_MEMBERS, help="at least 3")
    parser.add_argument("--pages", type=int, default=0, help="each in a Chromium of its own")
    parser.add_argument("--within-s", type=float, default=5, help="in which the programs start")
    parser.add_argument("--video-kbps", type=int, default=300)
    parser.add_argument("--kills", type=int, default=2)
    parser.add_argument("--transcript", help="where to write what each member said")
    options = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        network = stack.enter_context(ImpairedNetwork() if options.pages else Loopback())
        call = TabCall(folder, with_lan(network)) if options.pages else Call(folder, network)
        stack.enter_context(call)
        if options.transcript:
            stack.callback(lambda: Path(options.transcript).write_text(call.transcript()))
        findings = meet(call, options)
        lost = sum(bool(peer.events("state", state="disconnected")) for peer in call.live())
    print(f"{lost} ever said `disconnected`.", *findings or ["Every promise held."], sep="\n")
    sys.exit(bool(findings))


if __name__ == "__main__":
    main()
