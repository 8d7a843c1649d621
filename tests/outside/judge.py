"""Checks a record against each promise."""

from collections.abc import Iterator

from tests.outside import (check_alone, check_events, check_gallery, check_histories, check_media,
                           check_plan, check_process, check_roots, check_tree)
from tests.outside.history import History
from tests.outside.tally import Tally

CHECKS = (
    check_media.exact_and_once, check_tree.one_tree, check_tree.one_host,
    check_tree.never_overbooked,
    check_roots.one_root_an_epoch, check_roots.epochs_rise, check_roots.one_root_in_the_end,
    check_roots.no_root_alone,
    check_events.one_order, check_events.no_gaps, check_events.acked_survives,
    check_events.at_most_once, check_events.one_answer, check_events.senders_order,
    check_events.membership, check_events.moderators_only,
    check_events.leave_is_logged, check_alone.waits_for_second_disk, check_alone.alone_by_right,
    check_alone.waits_for_hosts_disk, check_media.mute_holds, check_media.kick_holds,
    check_histories.kick_changes_invite, check_histories.one_history,
    check_histories.history_has_cause, check_roots.minority_settles_nothing,
    check_tree.generations_rise, check_tree.moves_are_real, check_tree.failed_move_stays,
    check_media.planned_gap, check_media.nothing_lost, check_media.recovers_or_says_so,
    check_alone.admits_hostless, check_tree.no_false_alarm, check_roots.connected_has_a_root,
    check_roots.minority_says_so, check_roots.each_part_has_media, check_roots.parts_meet_again,
    check_media.audio_in_time, check_gallery.pictures_decode, check_gallery.pictures_run_on,
    check_gallery.watch_is_obeyed, check_gallery.showing_is_true,
    check_process.no_crash, check_process.leaves_in_time, check_process.counters_rise,
    check_plan.plan_finished,
)
EXAMPLES = 4


def judge(history: History) -> dict[str, Tally]:
    tallies = {check.__name__: Tally(history.stalls) for check in CHECKS}
    for check in CHECKS:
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
