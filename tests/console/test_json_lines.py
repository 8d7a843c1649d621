"""The JSON lines, and the rest of what a script sees of a peer."""

import json
import random
import resource
import signal
import struct
import time

import pytest

from harness import Call, Event, ImpairedNetwork, Kind, Peer, Profile, now, wait_until
from harness.clock import PATIENCE_S


def say(peer: Peer, line: bytes, answer: str) -> Event:
    since = now()
    peer.write(line + b"\n")
    return peer.wait_for(answer, since)


def without_time(event: Event) -> Event:
    return {key: value for key, value in event.items() if key != "at"}


def test_events_have_the_documented_fields(call: Call) -> None:
    ada, bo = call.gather(2)
    assert [event["event"] for event in bo.run.events[:2]] == ["ready", "state"]
    assert [event["state"] for event in bo.events("state")] == ["joining", "connected"]
    assert (ada.parent_name, bo.parent_name, bo.host_name) == (None, "ada", "ada")
    assert ada.wait_for("parent")["generation"] < bo.wait_for("parent")["generation"]

    acked = say(bo, b'{"do":"chat","request":"r1","text":"hello"}', "acked")
    index = acked["index"]
    ids = {member["name"]: member["id"] for member in ada.stats()["members"]}
    about_now = pytest.approx(time.time() * 1000, abs=600_000)
    assert without_time(acked) == {"event": "acked", "request": "r1", "index": index}
    assert without_time(ada.wait_for("applied", index=index)) == {
        "event": "applied", "index": index, "kind": "chat", "from": "bo", "text": "hello",
        "time_ms": about_now, "id": ids["bo"],
    }
    assert without_time(say(bo, b'{"do":"mute","request":2,"target":"ada"}', "refused")) == {
        "event": "refused", "request": 2, "why": "not a moderator",
    }
    ada.request("mute", target=" bo ").acked()
    assert without_time(bo.wait_for("applied", kind="mute")) == {
        "event": "applied", "index": index + 1, "kind": "mute", "from": "ada", "target": "bo",
        "time_ms": about_now, "id": ids["ada"], "target_id": ids["bo"],
    }
    stats = ada.stats()
    assert (stats["children"], stats["reserved"], stats["voter"]) == (["bo"], 0, False)
    assert 1 <= stats["capacity"] <= 8
    assert "index" not in ada.request("transfer_host", to="bo").acked()


def test_each_bad_line_is_told_why_and_the_next_is_read(call: Call) -> None:
    (ada,) = call.gather(1)
    for line, answer, cause in [
        (b"hello", "error", "not valid JSON"),
        (b'{"do":"chat"', "error", "not valid JSON"),
        (b"[1]", "error", "not a JSON object"),
        (b'{"do":"chat","text":"\xff"}', "error", "not UTF-8"),
        (b"[" * 10_000, "error", "nested too deeply"),
        (b"x" * 100_000, "error", "too long"),
        (b'{"do":"chat","request":[]}', "error", "'request' must be"),
        (b'{"do":"chat","request":%d}' % 2**64, "error", "'request' must be"),
        (b'{"request":"r"}', "refused", "'do' is missing"),
        (b'{"do":"dance","request":"r"}', "refused", "unknown request 'dance'"),
        (b'{"do":"chat","request":"r","text":5}', "refused", "'text' must be a string"),
        (b'{"do":"kick","request":"r"}', "refused", "'target' is missing"),
        (b'{"do":"kick","request":"r","target":"zed"}', "refused", "no such member"),
        (b'{"do":"chat","request":"r","text":"hi","to":"bo"}', "refused", "goes to everyone"),
        (b'{"do":"chat","request":"r","text":"hi","target":"bo"}', "refused", "goes to everyone"),
        (b'{"do":"post","request":"r","body":"hi","to":"bo"}', "refused", "goes to everyone"),
        (b'{"do":"lower_hand","request":"r","to":"bo"}', "refused", "takes 'target'"),
        (b'{"do":"move","request":"r","target":"zed"}', "refused", "takes 'to'"),
        (b'{"do":"chat","request":"r","text":"%s"}' % (b"x" * 901), "refused", "900 bytes"),
    ]:
        assert cause in say(ada, line, answer)["why"]
    say(ada, b'\xef\xbb\xbf {"do":"chat","request":"r","text":"%s"} \r' % (b"x" * 900), "acked")
    assert len(ada.events("applied", kind="chat")) == 1


def test_a_line_that_is_sent_again_takes_effect_once(call: Call) -> None:
    (ada,) = call.gather(1)
    first = say(ada, b'{"do":"chat","request":"r","text":"a"}', "acked")
    again = say(ada, b'{"text":"a", "request":"r", "do":"chat"}', "acked")
    other = say(ada, b'{"do":"chat","request":"r","text":"b"}', "acked")
    assert (again["index"], other["index"]) == (first["index"], first["index"] + 1)


def test_any_id_within_the_limits_comes_back_as_it_was_sent(call: Call) -> None:
    (ada,) = call.gather(1)
    for identifier in '"' * 256, "é" * 128, 2**64 - 1, -(2**63), 0.1:
        line = json.dumps({"do": "network_changed", "request": identifier})
        assert say(ada, line.encode(), "acked")["request"] == identifier


def test_any_text_arrives_as_it_was_sent(call: Call) -> None:
    ada, zoe = call.add("ada"), call.add("Zoë 山田")
    text = 'two\nlines "\x1b[2J\0\u2028🏮'
    zoe.request("chat", text=text).acked()
    assert ada.wait_for("applied", kind="chat", text=text)["from"] == zoe.name


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGINT, None])
def test_only_a_signal_or_a_request_leaves(call: Call, how: signal.Signals | None) -> None:
    ada, bo = call.gather(2)
    assert ada.run.process.stdin
    if how is None:
        ada.write(b'{"do":"leave"}')  # the end of input ends the line
    ada.run.process.stdin.close()
    if how is not None:
        ada.wait_for("applied", index=bo.chat().acked()["index"])
        ada.stop(how)
    assert ada.run.process.wait(PATIENCE_S) == 0
    ada.wait_for("state", state="left")
    bo.wait_for_member("leave", ada)


def test_start_resumes_a_call_after_a_crash_and_after_a_leave(call: Call) -> None:
    (ada,) = call.gather(1)
    index = ada.chat().acked()["index"]
    start: list[object] = [call.program, "start", "--rendezvous", call.rendezvous.address, "--json"]
    start += ["--state-dir", ada.state_dir, "--identity", ada.identity, "--listen", "127.0.0.1:0"]

    ada.kill()
    ada.launch(start)
    assert ada.chat().acked()["index"] == index + 1
    assert ada.run.latest["ready"]["invite"] == call.invite

    ada.stop()
    ada.run.process.wait()
    ada.launch(start)
    assert ada.chat().acked()["index"] == index + 4  # after its leave and its join
    assert ada.run.latest["ready"]["invite"] == call.invite


@pytest.mark.council("members")
def test_a_full_disk_acknowledges_nothing_until_there_is_room(call: Call) -> None:
    ada, _ = call.gather(2)
    call.wait_for_voters(2)
    ada.request("mute", target="bo").acked()  # behind the last change of seats
    ada.request("unmute", target="bo").acked()
    call.rendezvous.kill()
    pid = ada.run.process.pid
    room = resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    chat = ada.chat()
    assert "cannot write to the state folder" in ada.wait_for("warning")["why"]
    wait_until(lambda: int(ada.stats()["diskFailures"]) >= 3, "the peer to try again")
    assert not chat.answers and not ada.events("applied", kind="chat")
    resource.prlimit(pid, resource.RLIMIT_FSIZE, room)
    chat.acked()


def test_a_host_is_warned_of_a_rendezvous_that_does_not_answer(call: Call) -> None:
    call.rendezvous.kill()
    ada = call.add()
    assert f"{call.rendezvous.address} does not answer" in ada.wait_for("warning")["why"]


def test_a_burst_of_questions_is_no_silence_of_the_rendezvous(call: Call) -> None:
    """Members ask under eight replaced invites at once."""
    ada, _ = call.gather(2)
    since = now()
    for _ in range(9):
        ada.request("replace_invite").acked()
    time.sleep(2)

    assert not ada.events("warning", since)


def test_an_oversized_packet_is_dropped_with_a_warning(call: Call) -> None:
    (ada,) = call.gather(1)
    call.network.open_socket().sendto(bytes(1501), ada.media_input(Kind.VIDEO))
    assert "the limit is 1500 bytes" in ada.wait_for("warning")["why"]
    assert ada.stats()["oversizedDropped"] == 1


def test_video_in_the_audio_input_is_dropped_with_a_warning(call: Call) -> None:
    ada, bo = call.gather(2)
    camera = call.network.open_socket()
    for number in range(60):
        header = struct.pack("!BBHII", 0x80, 96, number, number // 3 * 3000, 7)
        camera.sendto(header + bytes(1000), ada.media_input(Kind.AUDIO))
    assert "the audio input is getting video" in ada.wait_for("warning")["why"]
    ada.request("chat", text="after it").acked()
    bo.wait_for("applied", text="after it")
    assert bo.stats()["packetsDelivered"] < 20


def test_a_picture_that_has_no_room_is_in_everyones_stats(call: Call) -> None:
    (ada,) = call.gather(1)
    bo = call.add("bo", uplink_kbps=400)
    bo.wait_for("state", state="connected")
    call.speak(bo, Profile(video_kbps=900))
    stopped = [{"name": "bo", "track": "camera", "link": "uplink", "of": "bo"}]
    wait_until(lambda: all(peer.stats()["stoppedVideo"] == stopped for peer in (ada, bo)),
               "both to name bo's uplink")
    names = "ownVideoStopped", "videoStoppedByUplink", "videoStoppedBySender"
    assert [[peer.stats()[name] for name in names] for peer in (ada, bo)] == [[0, 0, 1], [1, 1, 0]]


def test_a_reader_that_comes_late_misses_no_event(call: Call) -> None:
    (ada,) = call.gather(1)
    bo = call.add(read_output=False)
    ada.wait_for_member("join", bo)
    texts = [f"{number:0900}" for number in range(200)]  # three pipes full
    for text in texts:
        request = ada.request("chat", text=text)
    request.acked()
    assert bo.run.process.stdout
    chats = (line["text"] for line in map(json.loads, bo.run.process.stdout) if "text" in line)
    assert [text for _, text in zip(texts, chats)] == texts


def test_a_promoted_member_replaces_the_invite(call: Call) -> None:
    ada, bo = call.gather(2)
    assert bo.request("replace_invite").answer()["why"] == "not a moderator"
    ada.request("promote", target="bo").acked()
    bo.request("replace_invite").acked()
    fresh = ada.wait_for("invite")["invite"]
    assert bo.wait_for("invite")["invite"] == fresh != call.invite

    late = call.add("late")
    late.wait_for("state", state="disconnected")
    assert not late.events("applied")
    late.kill()

    bo.kill()
    call.restart(bo)  # a member's folder knows the new invite, so its old command line works
    call.settle()
    assert bo.run.latest["ready"]["invite"] == fresh
    call.invite = fresh
    call.gather(1)


def test_a_peer_that_is_about_to_sleep_gives_away_its_duties(call: Call) -> None:
    ada, *_ = call.gather(4)
    say(ada, b'{"do":"sleep"}', "ready_to_sleep")
    stats = ada.stats()
    assert stats["host"] != "ada" and not stats["children"]
    ada.request("network_changed").acked()
    wait_until(lambda: int(ada.stats()["capacity"]), "ada to offer room again")


def test_a_burst_of_packets_beyond_the_mtu_arrives_whole(
    call: Call, network: ImpairedNetwork
) -> None:
    """The kernel refuses to segment such a train, so it must go as single datagrams."""
    ada, bo = call.gather(2)
    packets = [random.randbytes(1500) for _ in range(20)]
    encoder = network.open_socket()
    ada.pause()  # so that it finds them all at once
    for packet in packets:
        encoder.sendto(packet, ada.media_input(Kind.VIDEO))
    ada.resume()
    wait_until(lambda: sorted(bo.heard[Kind.VIDEO].unknown) == sorted(packets), "every packet")
    assert ada.stats()["packetsDiscardedOnSend"] == 0
