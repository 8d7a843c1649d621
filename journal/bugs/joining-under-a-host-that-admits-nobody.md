# A restarted member said `joining` for 8 s

**Found by** a record of real processes under random faults, in a call whose meeting was ended as its host was cut off.

**Symptom.** Members who had just restarted said `joining` for 8.4 s, and did not say `disconnected`.

**Cause.** The state became `disconnected` only when media or word of a working host had been missing for 5 s. A run could have both and still not be admitted. Other members had vouched for it, so it got media. And the host that took over logged the `end` and left, so it was able to acknowledge but admitted nobody. The 5 s were then counted from that host's last word.

The real run was not replayed. Instead 1,200 stories ended a meeting of five, killed and restarted members and cut the host off, all at random moments within 4 s. In 10 of them a member said `joining` for over 5.5 s, and for 6.4 s at most.

**Fix.** A run that is still `joining` 5 s after its start, or after its admission from the lobby, says `disconnected`, whatever it lacks. If it lacks only the admission, its reason says so. None of the same 1,200 stories then passes 5.5 s.

**Test.** `ARestartedMember.WhomAWorkingHostDoesNotAdmitSaysSoInTime`. A first story copied the timing of one of the ten, and passed without the fix, because the member lost its parent. So the test loses its knocks instead.

**Cost.** A newcomer who gets media but needs over 5 s to read the log now says `disconnected` meanwhile.

**Left.** A host that takes over after an `end` needs over 2 s to leave if members have died, and those who have restarted then need up to 2.4 s more to elect one of themselves. They say so, but in 6 of the 1,200 stories one was without a host for over 6 s.
