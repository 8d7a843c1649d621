# What a server believes of the date

Expiry and `records --idle-days` need ages that span restarts, and both destroy data. So an age may be too low, but should never be too high.

| option | why not |
| --- | --- |
| Read the date at each use, and drop the ratchet | Lines that were stored before NTP's step keep their old stamps, and a wrong step ahead erases everything at once. |
| Also correct earlier stamps at each step | That rewrites rows, and still does not say which side of the step was right. |
| Count only running time | A server that runs two hours a week would keep 30 days' chat for seven years. |
| Ask the kernel whether the clock is synchronised | Containers and many virtual machines never say so. |
| Take the members' date | Anyone could then erase other calls' chat. They can only [confirm or dispute a stop](bugs/lone-server-believes-a-leap.md). |

**Chosen.** The server counts its running time, and asks the date only how long each stop was. These were reasoned, and only the choice was built.

- A step ahead during a run counts for nothing.
- A step back, during a run or between two, shortens the latest stops by as much. Stamps never fall, so the calendar notes which part of a stop was disproved.
- A leap ahead between runs that mostly undoes an earlier step back is no stop. The first design lacked this, and would have erased everything when an operator stopped a server to set its old date right.
- For 100 s after a start, a stop of over a day withholds what seems to have expired, but erases none of it. Removals wait that long, and reads for 12 s. The unit file also waits for `time-sync.target`.

A test from outside broke the first version in five ways, all because the doubt lived in one run's memory and only erasing asked it. A second start ended it, `--remove` ignored it, a partner copied withheld lines as erased,
a member took them for forgotten, and the step that ended a leap later cancelled a real stop. The calendar now stores the doubt, and everything that cannot be undone asks it.

A server that was off for 60 days looks to itself like one whose clock gained 60 days while it was off. So one of three [asks its partners](bugs/one-of-three-believes-a-wrong-date.md), and a lone one [its callers](bugs/lone-server-believes-a-leap.md).
