"""Whether a call got through its plan. The other checks see only the episodes that were played."""

from tests.outside.history import History
from tests.outside.tally import Tally

WHOLE_LIMIT_S = 30.0


def plan_finished(history: History, tally: Tally) -> None:
    """The call is whole within 30 s of each episode, and plays every episode of its plan.

    The recorder ends a call that is not whole, so no stall excuses this: the rest went unchecked.
    A record without `whole` and `episodes` is judged by how long each episode took to end.
    """
    for episode in history.episodes:
        waited = episode["until"] - episode["healed"]
        tally.expect(episode.get("whole", waited < WHOLE_LIMIT_S), episode["until"],
                     f"the call was not whole within {WHOLE_LIMIT_S:.0f} s")
    if (planned := history.call.get("episodes")) is not None:
        played = len(history.episodes) - 1  # The first is the joining.
        tally.expect(played == planned, history.end,
                     f"the call stopped after {played} of its {planned} episodes")
