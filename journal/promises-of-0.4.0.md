# What became of 0.4.0's promises and known issues

The manual of 0.5.0 was cut by half, and promises and known issues went with the words. Each was looked up again in today's tests, by the test's name or docstring. Those tests were not read for strictness.

## Promises that a test still holds

| promise | test |
| --- | --- |
| With no loss, all audio arrives, 99% of it within 400 ms, and a planned change makes nobody say `disconnected` | `nothing_lost`, `audio_in_time` and `no_false_alarm` in `tests/outside` |
| Each part of a split hears its speakers, and both hear each other after it, within 6 s | `each_part_has_media`, `parts_meet_again` |
| A kicked member gets no later event, and never prints the new invite | `kick_holds`, `kick_changes_invite` |
| A group that only hears the host obeys a mute within 2 s | `mute_reaches_receivers` |
| Under `members`, a call outlives a region, a dead voter, and one hung or full disk | `lost_region`, `replaced_voter`, `outlives_a_disk` |
| A speaker does not hear itself | `exact_and_once` |
| An order reaches everyone within 300 ms at 20% loss | `EventDelivery.AnOrderReachesEveryoneWithinAPlannedGapAtTwentyPercentLoss` |
| A busy chat among 128 costs no media, and a long log costs a newcomer little | `BusyChat.NoLineWaitsAndNoFrameIsLostInACallOf128`, `LongLog.*` |
| Someone on the path can neither read keys nor forge a message | `Trust.*` |
| Chat cannot steer a terminal | `test_chat_cannot_steer_the_terminal_or_forge_a_notice` |
| An interrupted demo leaves no process | `test_an_interrupted_demo_fails_and_leaves_no_process` |
| A player outlasts a long mute, and a late one gets a still screen | `test_both_players_outlast_a_long_mute`, `test_a_player_that_opens_later_is_shown_a_still_screen` |

The rations of optional moves are unchanged in `src/core/tree/advisor.cpp`: two for each joiner, six a member-hour, and no return for eleven reports. The manual names the first two again.

Some promises changed on purpose. A newcomer gets no chat of earlier meetings. Large calls link on demand, and a page buffers less. The swarm bundles datagrams. The manual describes each as it is today.

No test was found for these, and they stay unpromised: that a sleeper keeps receiving, that a newcomer with a full disk stops after 30 s, and that the swarm cleans up. The results of `regional-outage`, `crowd` and `loss-20` were not measured again.

## Known issues that left the list

- **Gone with their mechanism.** Five concerned old folders among councils of one to three, and going back to 0.3.0. The keeper's seat replaced that recovery (2e03ff98, 1fcca7a6).
- **Now plain tests.** These are the full rendezvous, `start` with a replaced invite, a refused newcomer whom the next host admits, a member who leaves while rejoining, a host's crash beside a sleeper, three kinds of leaving together, two refused transfers, the first server's refill, two of phones behind NATs, a pair's crash at its election, a late `disconnected`, a sleeper's name for the host, a folder named `set-aside-`, a far member called `silent`, a crowd's refused moves, and `merge`.
- **Now [limits](../docs/limits.md), and not fixed.** A kick bans one identity. Members who are cut off together cannot obey an order, and one who restarts among them only listens.

The rest are still in [the known issues](../docs/known-issues.md), or were fixed for 0.5.1.
