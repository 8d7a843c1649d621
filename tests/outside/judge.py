"""Checks a record against each promise."""

from collections.abc import Iterator

from tests.outside.checks import (alone, chair, events, gallery, grants, histories, media, orders,
                                  plan, process, roots, servers, service, tree, truth, votes)
from tests.outside.history import History
from tests.outside.tally import Tally

CHECKS = (
    # Promise 1
    media.exact_and_once, tree.one_tree, tree.never_overbooked, roots.one_root_an_epoch,
    roots.epochs_rise, roots.one_root_in_the_end, roots.no_root_alone,
    # Promise 2
    events.acked_survives, events.one_order, events.no_gaps, events.at_most_once,
    events.one_answer, events.senders_order, tree.one_host, histories.one_history,
    histories.history_has_cause, roots.minority_settles_nothing, alone.outlives_its_fellow,
    alone.alone_by_right, alone.outlives_hosts_disk, events.membership, events.leave_is_logged,
    events.moderators_only, media.mute_holds, media.kick_holds, histories.kick_changes_invite,
    orders.kick_binds_who_knows, orders.mute_reaches_receivers, roots.outlives_a_disk,
    # Promise 3
    tree.failed_move_stays, tree.generations_rise, tree.moves_are_real,
    # Promise 4
    media.planned_gap, media.nothing_lost, media.recovers_or_says_so, alone.admits_hostless,
    roots.minority_says_so, roots.each_part_has_media, roots.parts_meet_again,
    roots.connected_has_a_root, tree.no_false_alarm, media.audio_in_time,
    truth.connected_hears_its_root, truth.connected_gets_events, truth.connected_is_answered,
    # Pictures and processes
    gallery.pictures_decode, gallery.pictures_run_on, gallery.watch_is_obeyed,
    gallery.showing_is_true, process.no_crash, process.leaves_in_time, process.counters_rise,
    plan.plan_finished,
)
MIXED_CHECKS = (
    events.acked_survives, events.one_order, events.no_gaps, events.at_most_once,
    events.one_answer, events.senders_order, tree.one_host, tree.generations_rise,
    roots.one_root_an_epoch, roots.epochs_rise, servers.any_survivor_hosts,
    servers.no_ack_without_servers, servers.history_is_kept, chair.door_holds, chair.door_answers,
    chair.members_pass_the_door, chair.one_queue_of_hands, chair.screen_shows_the_log,
    chair.pages_play_everyone, plan.plan_finished,
)
SERVICE_CHECKS = (
    *MIXED_CHECKS, media.mute_holds, grants.flawed_grants_get_nothing, grants.sound_grants_get_in,
    grants.accounts_are_true, grants.roles_hold, grants.owners_orders_are_stored,
    votes.ballots_count_once, votes.every_voter_is_counted, votes.totals_are_true,
    votes.minutes_recount, service.calls_stay_in_their_groups, service.finalising_waits_for_all,
    service.page_follows_finalising, service.new_rules_wait_for_all, service.stranded_says_so,
)
EXAMPLES = 4


def judge(history: History) -> dict[str, Tally]:
    checks = (SERVICE_CHECKS if history.call.get("service")
              else MIXED_CHECKS if history.call.get("mixed") else CHECKS)
    tallies = {check.__name__: Tally(history.stalls) for check in checks}
    for check in checks:
        check(history, tallies[check.__name__])
    return tallies


def findings(history: History, tallies: dict[str, Tally]) -> Iterator[str]:
    """The first few of each check's findings, each with the episode that it fell in."""
    for name, tally in tallies.items():
        for verdict, found in (("BROKEN", tally.broken), ("unjudged", tally.unjudged)):
            for t, text in sorted(found)[:EXAMPLES]:
                episode = history.episode_at(t)
                yield (f"{verdict} {name} (of {len(found)}) at t={t:.3f}: {text}\n"
                       f"    in {episode['label']} at {episode['loss']}% loss")
