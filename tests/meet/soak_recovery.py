"""How soon sound and picture return. These need a calm machine, so `make soak-pages` runs them."""

import signal
from collections.abc import Callable

import pytest

from harness import Call, ImpairedNetwork
from harness.meet import host_of, wait_until_all_meet
from tests.meet import test_outages as outages
from tests.meet.test_meeting import gather

pytestmark = pytest.mark.usefixtures("network")
SAMPLES_A_SECOND = 48_000
RECOVERY_S = 6


@pytest.mark.parametrize("outage", [
    outages.test_cuts_of_3_to_40_s_heal,
    outages.test_the_page_finds_its_program_again,
    outages.test_no_line_is_lost_when_the_host_is_killed_during_typing,
])
def test_every_view_is_back_within_ten_seconds_of_frames(
    call: Call, network: ImpairedNetwork, outage: Callable[[Call, ImpairedNetwork, float], None]
) -> None:
    outage(call, network, 10 * outages.FPS)


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_a_host_that_goes_costs_under_six_seconds(call: Call, fate: signal.Signals) -> None:
    everyone = gather(call, "ada", "bo", "cy")
    host = host_of(everyone)
    viewer, sender = others = [each for each in everyone if each is not host]
    before = [viewer.statistics(track, sender.name) for track in ("camera", "audio")]
    assert "totalFreezesDuration" in before[0] and "concealedSamples" in before[1]

    host.signal(fate)
    host_of(others)
    wait_until_all_meet(others)

    frozen = (viewer.statistics("camera", sender.name) - before[0])["totalFreezesDuration"]
    assert frozen < RECOVERY_S
    concealed = (viewer.statistics("audio", sender.name) - before[1])["concealedSamples"]
    assert concealed < RECOVERY_S * SAMPLES_A_SECOND
