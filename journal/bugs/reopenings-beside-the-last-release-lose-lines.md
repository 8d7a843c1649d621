# Reopenings beside the last release lost lines

**Found by** tests from outside, before this release.

**How it showed.** In two ways.

- A visitor hosted while a meeting was cut off, and the server then lost its disk. If the meeting or the server ran 0.6.0, the call reopened unasked without the visitor's lines.
- A moderator who ran 0.6.0 reopened a call whose rules had been raised. She could not read what the guests beside her held, and went on without it.

**Cause.** The server's note of the last host had replaced the visitor's wait of 10 s, on which 0.6.0 relies. A missing note counted as an unbroken watch. And a holder answered a canvass from any release.

**Fix.** A visitor waits again until the call has the rules of 0.6.1. That now covers the owner's first join too, and the visitor is told the true reason. A server that names no last host gets no unasked reopening. A canvass states its release, and a holder whose log needs a later one tells the asker to upgrade.

**Cost.** The wait, in calls that still have the earlier rules. A second visitor in those seconds is told only that its chat gets no answer.

**What is left.** A moderator of 0.6.0 still reopens by that release's rules, with their faults. With three servers, it does not get the visitor's wait, as before.

**Tests.** `AVisitorToACallUnderTheLastRules.*` in the stories, and `tests/upgrade/test_mixed_reopening.py`.
