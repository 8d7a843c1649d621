# Sleepers pass for members who went on meeting

**Found by** [the search of meetings](../search-of-meetings.md), each in 1 of 1,500 calls.

**How it showed.** One who woke as the server returned won the election and split a live meeting. Another, who had napped and then been alone, kept its microphone on and brought old mutes into the next meeting.

**Cause.** The first one's ballot was from before its sleep, and still said that it was meeting. The second counted the datagrams that had lain in its socket as company.

**Fix.** A run that outlasts its meeting withdraws its ballot, and nothing that is heard in a thaw counts.

**Cost.** None.

**Tests.** `SplitMeeting.NotByTheBallotOfOneWhoHasSleptSince` and `.OneWhoWasAloneSwitchesItsMicrophoneOffDespiteANap`.
