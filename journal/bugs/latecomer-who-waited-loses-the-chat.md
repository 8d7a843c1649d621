# A latecomer who waited for the voters loses the meeting's chat

**Found** by a test from outside, under `members`.

**How it showed.** Most voters were away for 40 s while the rest met on. Someone who arrived meanwhile was told that the meeting's chat was `forgotten`.

**Cause.** The keeper withholds all text from a stranger once it has heard no host for 30 s, and can take that back. The latecomer stored the blanks for good.

**Fix.** A stranger keeps nothing that it reads in such a silence, unless it wins the election and so begins the next meeting itself.

**Test.** `MeetingGoesOn.ForALatecomerWhoWaitedWithTheOthersForTheVoters`.

**Cost.** None.
