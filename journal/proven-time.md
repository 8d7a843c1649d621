# Ageing chat and calls by proven time

**The problem.** Release 0.5.1 asked the date how long each stop was, and then tried to find out whether to believe it. It believed any stop under 25 hours, doubted a longer one for 100 s, and then polled its partners or up to 32 callers. Six stories still broke it, three of them on real processes:

- A lone server with its date far ahead told its first caller that fresh chat was forgotten.
- It erased that chat if it was short of room or its callers were equally wrong, and `records --remove` believed the date.
- A disputed leap cancelled a later true stop.
- With a period of one day, a date that was one day ahead erased a fresh line at once.
- Two servers with one wrong date outvoted the third and every member.
- A reopening gave a new period to chat whose date no keeper had checked.

Each earlier fix had added a witness or a threshold. A server that was off for 60 days and one whose clock gained 60 days have the same disk and the same clocks, so no count of witnesses ends this.

## What counts

| option | verdict |
| --- | --- |
| A stop counts for at most a day | Under a period of one day, that is all of it. Forty restarts with a drifting date erase 30 days' chat. |
| The kernel's `boot_id` shows that the boot clock is the same one | The packaged unit hides `/proc/sys`, a time namespace shifts the clock under the same id, and stores of 0.5.1 lack it. |
| The boot clock counts whenever it has grown | Safe after a reboot of the same machine. A folder that moves to a machine with 200 days of uptime would lose its chat. |
| The lesser of the boot clock's and the date's difference | That move with a wrong date still erases. |
| **The boot clock counts if it has moved as far as the date, to a second** | Chosen. The date can only veto. It needs nothing new from the system, and works across the upgrade. |
| A partner that kept running proves the stop | True, but it needs each partner's clock, run and disk followed through their own restarts. It was [built later](bugs/a-rebooted-server-serves-expired-chat.md), for a partner that does not restart. |

These were reasoned, and only the choice was built. Every other stop counts for nothing until the operator states it.

## What a stated stop ages

The operator reads the message after the server has started, so the statement must spare what was stored since.

The first design keyed a stop by its stamp, as 0.5.1 did. It fails with three servers. A server that was off copies lines from its partners, and stamps each with its own time less the line's age. That stamp lies before the stop, though the age already includes the stop, so the statement would age the line twice and erase it early. A stop is therefore keyed by the last **row** before it. `AStatedStopAgesNoLineThatWasCopiedAfterIt` holds that story.

Stops have numbers, because "the last stop" is ambiguous after a second reboot. With a number, a repeated command changes nothing, and a mistyped length can be corrected.

The list is written with every batch, so it is bounded. Merging the two oldest would cap every age at the sum of the last 24 stops, and a server that is off each night would never erase 30 days' chat. So it merges the pair that costs the rows between them the least share of their age. After 2,000 stops of a day, no row is older than it should be, and each has at least half its age.

## A reopening

A lost disk takes its proof with it, and the time since any member last called has no proof at all. There were three choices.

| option | why not |
| --- | --- |
| Store every line as new | Chat that had expired years ago is served for another period. |
| Store no text under `--keep-chat-days` | An absent member loses acknowledged chat of an hour ago, with every clock right. |
| **Date each line by two clocks at each end** | Chosen. Only two equally wrong clocks, on top of the lost disk, leave out a fresh line, and members keep their copies. |

That was 0.5.1's way, but its check was an entry of its own in each term and meeting, so only servers with a period asked for it. [Logging it everywhere](bugs/reopening-stores-expired-chat.md) had cost too much. Now the line itself carries its host's lag behind the keeper, as an extension that is absent while the two agree to a minute. So every line is checked, and no entry is added.

Lines of earlier releases that were never checked are dated by their host's clock alone. If that was slow by more than the period, they are not stored again. The other choice stores all expired chat of 0.5.0 again at any reopening, which takes one fault and not two.

Openings are now dated even at a server with no period, since one may be set later. So a write lists a date for each item, where it used to take a datagram for each minute of chat.

## What it costs

- After a reboot, chat outstays its period by the length of the stop, unless the operator states it.
- An empty server that is filled before its partners' stop is stated keeps their younger ages. Emptying it again cures that.
- A server that is short of room erases nothing early. As before, it refuses new calls, and chat in calls of over 1 MB.

The witnesses, the doubts, the partners' comparison of dates, and the waits of reads and removals for NTP are gone.
