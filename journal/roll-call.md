# One rule for resuming a log

Superseded: this rule lost acknowledged events, and a call now [goes on only by election](bugs/early-leaver-drops-acknowledged-events.md).

## The problem
[Histories](histories.md) began inside the election, by three rules: who could vouch for a council of one or two,
whose disk was doubted, and which history stopped. Real processes and the search broke each.

| what happened | why |
| --- | --- |
| A pair gave an acknowledged index to another event | A restarted companion had forgotten what was committed, so its host's old disk did not look old |
| An old disk overwrote an intact one, in the same history | It fetched what it lacked from its companion, stopped looking old, and then took the companion for the last host |
| Generations and epochs came again | An incarnation was a log position, and an old disk repeats those |
| One returning member stopped a live call | The later history always stopped |
| A weekly meeting never began | Its only voter was whoever had left last |
| A restart waited for ever | The rendezvous listed a newcomer with no path, which could hold nothing |

## The rule
Elections now take only what is proved: seated runs, one more disk than a majority of three or more, or the memory of
the host of two. All else is the roll call's. The holder of the newest log begins a history as its only voter, so it
needs nobody's vote and the ordinary seating does the rest. `RollCall::poll` keeps two questions apart: who holds the
newest log, and what hinders it from beginning unasked. A person's word would answer only the second.

## When it may happen unasked
| option | verdict |
| --- | --- |
| Whenever the rendezvous lists nobody else | In the model, a split alone then forks the call, if the rendezvous is on the smaller side. It lists only three members, so that needs no rare fault |
| Only with every voter present | No weekly meeting |
| Only after everyone left in good order | Meetings end with lids shut |
| With voters absent, only among runs that have not had a host | Kept. A run that saw the voters go knows that they may be out of reach. So a running call that loses its majority still waits |
| The same, forgetting a host after an hour | Meant for a recorder left running since last week, but a long split then forked by itself. Now the hour counts only for someone who starts or wakes after it |

## A host of two that has forgotten
Its disk is visibly old or empty, and its companion has the longer log. But it may have gone on with a newcomer, whose
intact folder holds acknowledged events.

| option | verdict |
| --- | --- |
| Always wait for the right folder | The first rule. Two people who are both there stay disconnected for good |
| Go on once the rendezvous lists nobody else | It forgets a crashed newcomer in 25 s, and that one's events then lose their indexes |
| Go on if the host was away too briefly to have met anyone | Rests on time, and people take longer than that to start again |
| Go on if the companion has watched the rendezvous all along, and all whom it saw have answered | Kept: `Lookout` |

After a power cut of both there is no such witness, and the two pasts look the same, so they still wait. The watch can miss
only a newcomer who comes and leaves in good order between two refreshes, about 3 s, without reaching the companion. Its
folder keeps what it had.

To see that a disk is old, the companion stores the
commit position, within 100 ms and only in a council of two, and each run is judged by the log that it started with.
Having the host of two write before it sends would need no such field, but would cost every event a second write in a row.

## Applied means written
Members without a seat gathered their writes for 2 s. If all crashed and only they came back, the new history lacked events
that they had shown. Writing at once would only shrink that window. So every member applies no further than its disk has
got, which costs one write for each hop down the tree, and a write for each burst of events where it was one in 2 s. A
disk that takes over 100 ms is not waited for: one slow disk would otherwise hold up its whole subtree. In eight calls of 20
with writes of 1 to 10 ms, an acknowledgement went from 26 / 37 ms (p50 / p99) to 30 / 45.

## A replaced invite
A member who left before a kick has the old secret, finds nobody at the rendezvous, and hosts alone. That is still so.

| option | why not |
| --- | --- |
| Anchors stay listed under old secrets | It shows their addresses to the kicked member |
| Whoever left others behind waits for company | The first to arrive at a weekly meeting is then told `disconnected` |
| The rendezvous keeps a mark, without an address, under each old secret | It would do. It needs a new kind of request, and is not built |

## When two meet
| question | choice | why not the other |
| --- | --- | --- |
| Which wins? | The one with a host, then the one whose host hears more | Rosters include the dead, and a lone fork inherits the whole roster |
| Of two that are both dead, which log is the newest? | The later history's | By term, the end of the first meeting beats the whole second one: each host that leaves raises the term |
| Does the loser join at once? | If it had left, or loses only joins and leaves | A running process cannot take back an index, and someone whose chat has vanished must be told |
| How does a kick cross? | As an entry, committed before the loser gives way | Bans on links die with the processes. A fresh invite code would lock out the member who brought the kick, so a winner without a code takes that member's |

## What the model and the stories found
- `models/histories.pml` has 6.7 million states, and each of its 12 rules is needed. Voters that follow a new history still
  hold the old council, and could elect a second host in it. So nobody stands before its log has an entry of its history.
- My first model let a member vote with the log that it had set aside. That is an emptied disk, and counts as one.
- A member that left had applied its last events and not written them, so the next meeting lacked its own goodbye. A peer
  that stops now writes first. The simulator had cut the power at every exit, and now lets such a write finish.
- The checker had stopped asking what a new history holds once any disk was lost or any voter was down, so one that began from
  the oldest log present passed. It now demands all that was applied by anyone who has been within the beginner's reach for 3 s.
- In 1 of 399 random series of weekly meetings, two members with longer logs were met just before the roll call ended, and were
  never asked. Whoever is met now gets the same 3 s to answer.
- At first a peer followed any history that its log fitted. With two that had no host it went to and fro, asking everyone anew
  each time, and the messages multiplied (seed 3423 of the log's random faults). Without a host it now follows only a later one.

## What it costs
- In 5 of the first 6,000 seeds of the log's random faults, a history began without events that only the folders of crashed,
  absent members held. That test's rendezvous forgot a crashed member at once, where a real one takes up to 25 s. For a while
  it went on listing exactly those whose logs were newer, which no real one can know. It now lists every crashed holder of a log for
  25 s, and the test still demands every event. That is kinder than a real one, which lists only three, so the loss can still happen.
- It also happens with no disk or crash at fault (call 292 of search seed 270108, at fffa88c). Two voters left while there was no
  host, and started again 0.4 s before the third began a history on a listing that did not show them yet. Asking the rendezvous
  once more would narrow that to a round trip and not close it. Only waiting for absent voters closes it, at the price of the weekly meeting.
- A meeting whose voters are absent starts after 11 s, and has media 2 s later.
- Within a later history a generation and an epoch each take 8 bytes where they took one or two, in every packet of a feed.
  A counter of histories would be shorter, but an old disk repeats that too.
- A member that was never dropped and has an empty folder may have to fetch from the first entry. If nobody has that any
  more it stops, where it used to skip.
