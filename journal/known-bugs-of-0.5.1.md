# The known bugs of 0.5.1, and their tests

A review of release 0.5.1 listed the ways in which it lost data or gave a wrong answer. Rows that begin with L were already in the project's own lists, and those with N were new. P is for the page, and D for devices. This entry names a test for each row.

The rows were matched to the tests by their names, and by reading the test where its name left doubt. The tests were not run again without their fixes, except for the one that was written for this list (L30).

Six cases are [impossible](twin-stories.md) for any program:

1. An event whose every copy is gone cannot be recovered, and a rollback of every copy cannot be seen.
2. Two moderators' kicks of each other cannot be ordered once every receipt is lost.
3. Chat cannot be both erased on time and safe from every wrong clock.
4. Both sides of a split cannot go on with one log, and an order cannot reach those who are cut off.
5. A hand that was raised out of everyone's reach cannot precede hands that are already acknowledged.
6. A process cannot recall the packet that it froze on.

| row | what went wrong | test | what is left |
| --- | --- | --- | --- |
| L1 | A restore lost events that only absent members held | `Reopening.WaitsForAbsentMembersAndKeepsTheLineThatOnlyTheyHold`, `ANewHistory.UsesNoIndexOfAMeetingThatItLacks` | Case 1 |
| L2 | A disk that was rolled back let kicked people in | `test_a_backup_of_a_busy_server_has_all_until_then_and_starts_as_restored`, `AServerCannotTellARestFromADiskThatWasRolledBackOverAKick` | Case 1 |
| L3 | An offline meeting reopened over a later one | `AModeratorWhoWasOffline.DoesNotReopenUnaskedOverALaterMeeting` | |
| L4 | The last to leave was told of a fork | `TheLastToLeave.GetsInThoughAReopeningLostOnlyLeaves` | |
| L5 | A server that went on alone forked calls | `ThreeServers.OneDoesNotGoOnAloneUnderTheKeyOfTheThree` | Case 4 |
| L6 | A kicked moderator kept the call at a new key | `AKickedModeratorWhoIsFirstAtANewKey.DoesNotKeepTheCallThoughHeHostsIt` | Case 2 |
| L7 | An empty server believed the reopener's list | `AnEmptyServer.RefusesAGuestWhoShowsNoPromotion` | Calls from before 0.6 have no owner to check against. |
| L8 | A wrong date hid fresh chat | `ProvenTime.ADateThatIsAheadHidesNoChatFromTheOnlyMemberToCall` | |
| L9 | A wrong date erased chat and calls | `ProvenTime.ADateThatIsAheadErasesNothingAtAServerThatIsShortOfRoom`, `test_a_removal_believes_no_leap` | Case 3 |
| L10 | Expired chat stayed after a long stop | `ProvenTime.AStatedStopErasesChatThoughNobodyCalls`, `ProvenTime.ALeapOfTheDateCancelsNoLaterStop` | Case 3 |
| L11 | A reopening gave old chat a new period | `ChatThatIsStoredAgain.KeepsItsAgeThoughTheServerHadNoLimitWhenItWasWritten` | |
| N1 | A date one day ahead erased a fresh line | `ProvenTime.ManySmallStepsOfTheDateEraseNothing` | |
| N2 | Two servers with one wrong date erased chat | `ProvenTimeAtThree.TwoServersWithOneWrongDateEraseNothing` | |
| L12 | A line from a long cut went into the next meeting | `BetweenMeetings.LinesOfTwoWhoWereCutOffTogetherStayOutOfTheNextMeeting` | |
| L13 | Late sleepers were heard after their meeting | `StaleMembers.SleepersWhoHaveTalkedOnWithNoHostAreNotHeardInTheNextMeeting` | |
| L14 | A sleeping machine kept its meeting's chat open | `BetweenMeetings.ASleepOfEveryMachineLiftsNoMuteAndKeepsTheChatFromNewcomers` | |
| N3 | A stranger read a meeting that all had left in an outage | `BetweenMeetings.AStrangerWhoFindsNobodyGetsNoChatHoweverSoonHeComes` | |
| N4 | A fast clock revived a meeting at a reopening | `AReopeningAfterACrashOfAll.LiftsNoMuteAndGivesALatecomerNoChatFromBeforeAnUntimedBreak` | |
| L15 | A shared freeze ended a meeting and its mutes | `BetweenMeetings.ASleepOfEveryMachineLiftsNoMuteAndKeepsTheChatFromNewcomers` | |
| L16, N5 | A reopening after a crash lifted mutes | `AReopeningAfterACrashOfAll.LiftsNoMuteAndGivesALatecomerNoChatFromBeforeAnUntimedBreak` | |
| L17 | An outsider split or ended an offline meeting | `OrdersOfTheLastMeeting.StandThoughAnOutsiderComesAndSaysGoodbye`, `HostSilence.AnOutsidersFastClockChangesNothing` | Case 4 |
| L18 | An upgrade guessed whether a meeting had lapsed | `test_the_upgrade_lifts_no_mute_whatever_the_date`, `test_a_latecomer_gets_no_chat_from_before_the_upgrade_whatever_the_date` | |
| L19 | A former guest missed chat in a call that 0.5.0 reopened | `test_such_a_guest_who_comes_first_waits_for_its_chat` | |
| N6 | An `end` in an outage dropped shown lines | `AnOrderThatClosesTheChat.WaitsForTheLinesThatWereShownBeforeAndAfterIt` | |
| N7 | A waiting deletion erased later lines | `WaitingOrders.ADeletionSparesTheLinesThatItsAuthorHadNotSeen` | |
| N8 | A mute of all behind an `end` was not obeyed | `WaitingOrders.AMuteOfAllIsObeyedBehindLongLinesAndAnEnd` | |
| L20 | A kick's target read another moderator's line | `WaitingOrders.NoTargetReadsALineOfTwoModeratorsWhoEachWriteEndAndKick` | |
| L21 | A member handed on deleted chat | `StaleMembers.OneWhoHeardNobodyHandsOnNoChatUntilTheServersAreBack` | |
| L22 | A stranger learned addresses behind a closed door | `ClosedDoor.TheServersShowNoAddressOfAHostWhoWasCutOffAsTheyStoredItsClosing` | Case 4, if nobody reaches the servers |
| L23 | A kicked person heard one who was cut off with them | `StaleMembers.TwoWhoAreCutOffCannotTellAKickFromAnOutage` | Case 4 |
| L24 | A slow program was heard after a brief mute | `test_a_mute_that_is_lifted_at_once_leaves_a_programs_devices_off_until_it_asks` | |
| L25 | A numbered retry was stored twice | `test_a_retry_is_known_though_the_disk_failed_as_its_count_began` | |
| L26 | An admitted guest went on saying `waiting` | `Knocks.OneWhoMissedItsAdmissionFromACrowdedLobbyDoesNotSayThatItWaits` | |
| L27 | A closed tab stayed listed in the lobby | `Door.AVisitorWhoStopsKnockingIsShownAsSilentUntilItKnocksAgain` | |
| N9 | A visitor was not told of a new invite | `Door.AVisitorIsToldThatTheInviteWasReplacedAsSoonAsItCame` | |
| L28 | Minutes omitted a removed attendee | `RoomTest.ARestartedLatecomerListsASilentMemberWhoWasRemoved` | |
| L29 | A killed H.264 encoder left a wrong picture | `TornUnit.IsNotPlayedThoughItIsLong` | |
| L30 | A needless `unknown` | `WaitingOrders.OneWhoWasDroppedAndThenKickedIsToldThatItsRequestIsRefused` | |
| L30 | An unsaved line was not shown | `WaitingOrders.OneWhoRestartsIsShownTheLinesOfAMemberWhoseKickWasTakenBack` | Its cause was never found, and this test was never seen to fail. |
| L30 | An unbanned member got media too early | `Moderation.AMemberThatRestartsInAnOutageKeepsABanWhoseUnbanIsNotCommitted` | |
| L30 | Two roots for 4 s | **None** | [It is only partly traced](two-roots-and-late-words.md). |
| L31 | A frozen peer played the packet in its hand | None | Case 6 |
| L31 | A browser stepped back two frames | `TwoEndpoints.APictureThatBeginsAgainInThePastIsShownOnceItHasCaughtUp` | [A program's player still gets such frames](devices-and-browsers.md#a-picture-that-stepped-back). |
| P1 | A removal lapsed when the chair left in an outage | `test_a_removal_holds_though_the_chair_goes_before_the_server_is_back` | |
| P2 | A deletion emptied earlier minutes | `test_a_deletion_spares_earlier_minutes_unless_it_is_of_all_meetings` | |
| P3 | A stranger read the chat of closed tabs | `test_two_closed_tabs_leave_a_stranger_neither_chat_nor_limit` | |
| P4 | A latecomer missed lines with no notice | `test_a_latecomer_is_told_that_earlier_lines_are_missing` | |
| P5, P14 | A guest's name was kept for good, capitals made two names, and a Thai name was too long | `test_only_a_moderators_name_is_kept_whatever_its_capitals` | |
| P6 | Chat with `to` was shown to everyone | `test_each_bad_line_is_told_why_and_the_next_is_read` | |
| P7 | A double tap left the microphone on | `test_only_a_press_that_is_meant_switches_a_device_on` | |
| P8 | False notices of an unmute or a switch | `test_the_next_meeting_is_set_apart_and_nobody_is_said_to_have_unmuted`, `test_a_removed_guest_may_try_again_and_a_housemate_may_join` | |
| P9 | Sent lines were in doubt, and the door and minutes were stale | `test_a_reload_keeps_the_draft_and_shows_what_may_not_have_been_sent`, `test_a_refusal_stays_in_view_and_orders_are_marked_while_lines_wait` | |
| P10 | A closed tab's tile stayed for 31 s | `test_a_closed_tabs_tile_goes_within_seconds` | |
| P11 | A hand showed nothing in an outage | `test_a_refusal_stays_in_view_and_orders_are_marked_while_lines_wait` | Case 5 |
| P12 | A visitor's name was cut short, and a clash was told late | `test_a_busy_floor_leaves_a_phone_its_talker_and_the_keyboard_its_focus` | |
| P13 | Earlier meetings' lines ran into today's | `test_the_next_meeting_is_set_apart_and_nobody_is_said_to_have_unmuted` | |
| D1 | A recording lost its sound | `test_a_recording_keeps_its_sound_after_an_error_of_the_sound_device` | |
| D2 | A tab stopped sending | `test_a_tab_sends_while_its_loudspeaker_is_stalled_or_gone` | |
| D7 | A Firefox sent no camera | `test_a_firefox_that_lets_nothing_play_by_itself_sends_its_camera` | |
| D8 | Colours were wrong | `test_a_still_slide_keeps_its_colours_and_outlasts_a_graphics_reset` | |

## A member who restarts in an outage, after another has died

It still only listens, and says so. A guest who has fallen silent [may have stood in and muted it](bugs/restart-after-a-leave-is-unheard.md), which is case 4. The expected failure restarts the member in the very instant of the guest's death, when no guest could have stood in yet. Trusting a silent guest's word for a few seconds would pass it. That was not built. It would help only a restart within those seconds, and its safety would rest on a timer at another machine.
