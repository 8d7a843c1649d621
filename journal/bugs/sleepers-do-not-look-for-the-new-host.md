# Members who woke as a newcomer was elected did not look for him

**Found by** `search --meetings --seed 9120331`, in six of the ten calls that stalled, such as call 539. [An earlier search](../search-of-meetings.md) had met it too.

**How it showed.** The newcomer hosted alone, said `connected`, and heard nothing for over 6 s. The others stood against him again and again.

**Cause.** The members asked the rendezvous as they woke, before their network was back. They then heard each other, so none of them was looking for anyone, and their next request came 3 s later.

**Fix.** A candidate to whom an unknown host objects asks the rendezvous for members at once. All six calls pass.

**Test.** `SplitMeeting.SleepersWhoWakeAsAnOutsiderIsElectedFindHimAtOnce`, which fails without the fix at four of its five timings.

Its first form allowed 2.5 s from the waking, and so timed the election too. If the sleepers wake just before the newcomer stands, each winner gives way to members who may yet return, and the election takes 2.1 s. That wait is meant, and this fix has no part in it. So the story now allows 1.5 s from the election.
