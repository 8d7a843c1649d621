# A stranger read the chat through a member who had not been there

**Found by** a test from outside, and by an earlier check from outside.

**How it showed.** Three tabs closed together, and one came back 10 s later. A stranger who then joined read the whole chat. Likewise, a guest was cut off for 15 s while the others chatted and left, and a stranger then got those lines from her.

**Cause.** Tabs that had said goodbye counted as absent, so the one who came back passed for somebody who had reloaded alone. And any cut of under 30 s counted as presence.

**Fix.** A restarted member keeps the backlog open only if nobody else is on the roster. A winner who had heard nobody for 5 s, and finds in the log that others went on meanwhile, closes the backlog too.

**Cost.** Someone who reloads within 5 s of the only other tab's closing passes no earlier chat on to newcomers.

**Tests.** `TabsThatAllClosed` and `OneWhoIsAlone.PassesOnNoChatOfThoseWhoLeftWhileSheWasCutOff` in `stories/unattended_meetings_test.cpp`.
