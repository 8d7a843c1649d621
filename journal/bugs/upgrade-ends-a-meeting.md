# An upgrade ends the meeting that is under way

**Found by** two tests from outside, of upgrades.

**How it showed.** Everyone got a leave and a join, and mutes and limits were lifted. After a first fix, latecomers still lacked the chat, and a newcomer who came first still ended the meeting.

**Cause.** A server of 0.5.0 stored no time of its last host, which the new one takes for a long silence.

**What 0.5.0 left.** Neither its servers nor its members wrote anything while a meeting was quiet. A server has the minute of a call's last row. Entries have their host's time.

**Fix.** `carryover_at_upgrade` decides for the first winner of an election:

| winner | evidence | what goes on |
| --- | --- | --- |
| On the roster | An entry of the last 30 s | Everything, but for chat if the log has an `end` that no mark followed |
| Anyone else | An entry of the last 30 s | The roster and orders. The server has withheld the text from a stranger, so a mark must hide it |
| On the roster | None, but the server has just started and the last entry is under six hours old | The roster and orders |

The last row is still a guess. A quiet meeting whose members were killed just now left the same bytes and file times as one whose members were killed after its last event. A wrong mute can be lifted and chat cannot be taken back, so only the orders go on. Without the age, last week's mutes came back.

**Tried.** The time of `state.db`, which a member closes as it stops. A test from outside then gave a stranger a lapsed meeting's chat, by copying the folder or by first running the old program in vain.

**Tests.** In `test_released_stores.py`: `test_the_upgrade_keeps_a_mute_only_in_a_meeting_that_goes_on` and the three after it.

**Cost.** None.
