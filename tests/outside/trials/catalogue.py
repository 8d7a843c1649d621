"""Every trial, with a planted fault that it must catch."""

from collections.abc import Callable
from typing import NamedTuple

from tests.outside.trials import (door, duties, figures, histories, inputs, invites, kicks,
                                  limits, lives, meetings, moderators, order, outages, paths,
                                  senders, wire)
from tests.outside.trials.fault import (Fault, clear_text, forgotten, hasty_sleep, hasty_stand_in,
                                        lax_invite, leaked_invite, lost_identity, option, printed,
                                        read_as, without_field)
from tests.outside.trials.stage import Stage


class Trial(NamedTuple):
    play: Callable[[Stage], None]
    fault: Fault
    short: bool = True  # Part of `make test`.


TRIALS = {trial.play.__name__: trial for trial in (
    Trial(limits.member_cap, option("one was told", "rival0", "lh3-", "lh3-"), False),
    Trial(invites.replaced_invite, lax_invite("stranger got in", "stranger")),
    Trial(invites.invite_after_kicking_host, leaked_invite("learnt the new", "di"), False),
    Trial(invites.invite_after_host_dies, lax_invite("stranger got in", "stranger"), False),
    Trial(invites.pasted_invites, option("before wrapped prints", "wrapped", "lh3-", "lh3-")),
    Trial(kicks.kick_keeps_out, lax_invite("masked got in", "masked")),
    Trial(kicks.host_dies_after_kicks, lost_identity("prints state", "ada"), False),
    Trial(kicks.kept_names, option("got in", "\u0430da", "--name", "--name=eve")),
    Trial(histories.right_disk, forgotten("an event was lost", "in company"), False),
    Trial(histories.empty_companion, forgotten("an event was lost", "the last word"), False),
    Trial(histories.old_disk_in_company, forgotten("an event was lost", "in company"), False),
    Trial(histories.old_disk_alone, forgotten("an event was lost", "in company"), False),
    Trial(histories.forked_call, without_field("kept the old history's id", "id"), False),
    Trial(meetings.next_meeting, forgotten("differs at index", "after ada left"), False),
    Trial(meetings.kick_by_the_last_leaver,
          read_as("the kick was forgotten", b'"kick"', b'"mute"'), False),
    Trial(meetings.any_survivor, printed("was lost", "cy", 0, text="the last word"), False),
    Trial(meetings.too_few_survivors, forgotten("an event was lost", "the last word"), False),
    Trial(moderators.stand_in, read_as("di was let promote", b'"promote"', b'"unmute"')),
    Trial(moderators.stand_in_for_the_dead, hasty_stand_in("too soon", "bo"), False),
    Trial(moderators.leaving_escapes_nothing, read_as("troll got in", b'"kick"', b'"mute"')),
    Trial(door.lobby_outlasts_its_host, read_as("past the door", b'"lobby"', b'"open"'), False),
    Trial(door.stranger_comes_first, read_as("past the door", b'"lobby"', b'"open"'), False),
    Trial(order.one_queue_of_hands, printed("another queue", "late", 0, event="meeting"), False),
    Trial(order.missed_mute_of_all, read_as("escaped the mute", b'"mute_all"', b'"hand"'), False),
    Trial(order.limits_outlast_hosts, read_as("let chat", b'"moderators"', b'"everyone"'), False),
    Trial(order.end_for_all, printed("di was not told", "di", 0, kind="end"), False),
    Trial(limits.held_requests, read_as("once and in order", b'"#7"', b'"#6"')),
    Trial(limits.slow_reader, printed("skipped index", "ada", 0, text="behind the flood")),
    Trial(limits.absent_reader, printed("skipped index", "ada", 0, text="behind the flood"), False),
    Trial(outages.full_disk, printed("warned 2 times", "ada", 2, event="warning")),
    Trial(outages.full_disk_never_counts, read_as("answered on one disk", b'"on one disk"', b"0")),
    Trial(outages.restarted_rendezvous,
          option("early prints state", "restarted", "--listen", "--listen=127.0.0.1:0")),
    Trial(outages.spare_rendezvous,
          option("p2 prints state", "server2", "--listen", "--listen=127.0.0.1:0"), False),
    Trial(lives.ways_to_stop, printed("SIGHUP did not leave", "SIGHUP", 0, state="left")),
    Trial(lives.returning_members, read_as("ended the mute", b'"mute"', b'"promote"'), False),
    Trial(lives.switched_off, printed("no warning", "cy", 0, event="warning")),
    Trial(lives.silent_member, printed("cy is dropped", "ada", 0, kind="leave"), False),
    Trial(duties.sleeping_host, hasty_sleep("others depend on it")),
    Trial(duties.outclassed_host,
          option("prints host", "fibre", "--uplink", "--uplink-kbps=3000"), False),
    Trial(duties.replaced_voter, lost_identity("ada prints state", "ada"), False),
    Trial(duties.lost_region, Fault("no region has a majority", word=lambda _, word: (
        "--region=north" if word.startswith("--region") else word)), False),
    Trial(inputs.bad_options, option("not stopped", "'--colour=red'", "--colour", "--name=red")),
    Trial(inputs.bad_lines, read_as("was not refused", b"x" * 901 + b'", ', b'x", ')),
    Trial(inputs.bad_packets, printed("no warning", "ada", 0, event="warning")),
    Trial(inputs.bad_folders, option("not stopped", "cy", "--identity", "--region=any")),
    Trial(paths.nats, printed("di prints state", "di", 0, state="connected"), False),
    Trial(paths.roaming, option("cy answers", "cy", "--uplink", "--listen=198.51.100.7:0")),
    Trial(paths.ipv6,
          option("ada prints state", "rendezvous", "--listen", "--listen=0.0.0.0:7100")),
    Trial(wire.secrecy_and_replay, clear_text("in the clear")),
    Trial(senders.keyframe_request,
          option("the encoder is asked", "ada", "--uplink", "--rtcp-out=127.0.0.1:9")),
    Trial(senders.eight_loudest, printed("the eight loudest", "p12", 0, event="speakers"), False),
    Trial(figures.listed_metrics, without_field("differ in {'nackCount'}", "nackCount")),
)}

# These are about members' seats or stop every server.
OF_MEMBERS = {
    histories.empty_companion, meetings.too_few_survivors, outages.full_disk_never_counts,
    outages.full_disk, outages.restarted_rendezvous, outages.spare_rendezvous,
    duties.replaced_voter, duties.lost_region, kicks.host_dies_after_kicks,
}
OF_BOTH = {
    histories.right_disk, histories.old_disk_in_company, histories.old_disk_alone,
    histories.forked_call, meetings.next_meeting, meetings.kick_by_the_last_leaver,
    order.one_queue_of_hands, order.end_for_all, door.lobby_outlasts_its_host,
    door.stranger_comes_first, invites.invite_after_host_dies,
}


def councils_of(trial: Trial) -> list[str]:
    if trial.play in OF_BOTH:
        return ["servers", "members"]
    return ["members" if trial.play in OF_MEMBERS else "servers"]
