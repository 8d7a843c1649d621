# A record of the whole service, from outside

## The problem

The recorder in `tests/outside` knew one group of servers, one release, and no accounts. Grants, votes, groups, TURN and rolling upgrades each had their author's tests, but nothing had made them fail together under load. Its pages also imported the page's modules from a path that 0.6.0 no longer serves.

## What was chosen

One further kind of call, `service`, has all of these at once. The alternative was one kind for each feature. That is easier to read, but the authors' own tests already do that, and the untried cases are the combinations.

- A backend owns the call and signs grants. It serves a small application on the SDK from another origin, since the stock page takes no grant. In half of the calls grants are optional, and one tab is then the stock page, so that a page from the servers also goes through the upgrade.
- A tab's answers are taken from the SDK's promises. The earlier driver assumed that the page numbers its requests as the recorder does.
- The steps of the upgrade are faults like any other, so they overlap with crashes, cuts and lost disks. An operator is told not to do that, but it may cost only time.
- The recorder only writes down what it did and saw. Each check has planted faults in `test_service_judge.py`.

## What it found

The first run used the same release as its "next" one, by mistake. The three checks of the upgrade all failed, as they should.

The second run found a fault that no test had met. A Chromium tab that had stored an entry of over 64 kB could never join that call again, and said that its program could not be loaded. The page committed a read-only transaction, and Chromium then reports its completion before a large value has been read. Release 0.5.1 fails in the same way. It took a tab that lived through three minutes of load and was then restarted. Our first guess was the made-up release, since the tab had just been upgraded. The recorder now keeps the browser's console, which named the line.

It also found that a program which answers a mute with `devices` before the mute is stored was switched off again at its next start.

## What misled us

Two of these calls on three cores starved the tab that needs TURN, which then stayed behind for minutes. The same plan passed alone. A call needs the two cores that the manual names.

One call had an `unmute` acknowledged at an index from minutes before, and its target stayed muted. The recorder had numbered each run's requests from `r1`, and a restarted member had repeated both the id and the content of an earlier run's request. The manual calls that a retry, so the answer was right. Ids now name their run.

## The checks of the release's last changes

**A `mixed` call had been failing unseen.** Pages had begun to print the server's notice `sends_statistics`, and `door_holds` took that for a leak to a stranger. No test in CI records a `mixed` call, so nobody had noticed. The check now allows that event only if it has no fields, and a second reader agreed that this is as strict. The census of a `service` call now also fails if a server refuses to list its calls, which used to read as an empty store.

**The kinds of `plan.py` had gone stale too,** which the seeds 880400, 880401 and 880404 showed at a8727597. CI records only short calls, in which nobody is away for 30 s.

- A speaker who had been away switched its devices off, as this release promises, and the recorder never switched them on again. Everyone then "did not hear" it. The recorder now does that once the member is back. No check changed.
- `senders_order` let an order pass its author's waiting chat only behind 1 kB of it. That was a detail of how 0.5.1 numbered requests, and no manual has promised it. The check now allows what the manual allows, and so is weaker than it was. An order still must not pass an acknowledged line or another order.
- `membership` took the leaves that close a meeting which had had no host for 30 s for false deaths. It now accepts a leave if the next join begins a meeting and nobody was `connected` in the 25 s before. That is a new excuse, and a planted fault shows that it does not cover a connected member.

With the corrected recorder, the seeds 880400 and 880401 broke nothing, and neither did six further calls. One find is left. In the `thin-gallery` call 880411, a camera's new size began two frames in the past, once in 326,909 packets. The two sizes are lined up by their packets' estimated ages, which is the likely cause.

**A hundred random calls of programs** were played at af5be2e1, on the seeds 771001 to 771100, by the recorder that was written for release 0.5.1. Its judge passed only six, because it does not know this release's rules: a mute switches devices off, later requests may overtake an `end`, a member who was away refuses requests, and an order outlives its author. With those four added to a copy of the judge, 86 passed, and the other 14 were read one by one.

| calls | what the judge saw | verdict |
| --- | --- | --- |
| 7 | A mute was answered `refused`, although its target had switched its devices off while the mute waited. | A wrong answer, mended in a8727597. The code still assumed that a mute ends by itself. |
| 3 | A mute outlasted a meeting whose members had all crashed. | Right since this release. |
| 2 | An order was stored between its author's leave and next join. | Right, since any host stores a waiting order. |
| 1 | A member said `disconnected` long after a fault, while the call waited to be reopened. | Right. |
| 1 | A kicked member started again in the very moment in which the invite was replaced and the host left. It got nothing, but said for a minute that the invite was replaced, and never that it was kicked. | True, but unhelpful. Without that race it is told of the kick. Not traced. |

**Three older scripts stop in their set-up,** because they expect a reopening to go ahead without its absent members. Copies that first require the reopening to wait for exactly those members, and then force it, check the same outcomes.

| the script's story | the test that stands in its place |
| --- | --- |
| A kicked moderator reopens first at a new key. | `AKickedModeratorWhoIsFirstAtANewKey.DoesNotKeepTheCall*` |
| A reopening lifts a mute of a busy meeting. | `AReopeningAfterACrashOfAll.LiftsNoMuteAndGivesALatecomerNoChatFromBeforeAnUntimedBreak` |
| A host's fast clock lets a stranger read a meeting after a reopening. | The same test. No member's date decides that any more. |

**A reopening's wait for the last host** was tried on real processes. A stranger's line was acknowledged while the meeting was paused, and the lone server then lost it. The line survived an emptied database, a restored backup, a state folder at another path, two restarts, and 140 other calls in between.

## The last record

It ran on the code of a14481bf, built without link-time optimisation, on 13 cores. It does not cover 751e24e7, a later fix of three lines in the sender of spare copies. It had 32 calls on fresh seeds: four `mixed` and five `service` from 990100, one of each of the 17 small kinds from 990200, and one of each of the six large kinds from 990300. The kind `huge` was left out.

None of the 83,453 cases of `acked_survives` or the 1,269,372 of `one_order` was broken, and 29 calls broke no check. The record as a whole is not clean.

| call | check | what happened |
| --- | --- | --- |
| `large`, 990300 | `no_root_alone`, once | At 20% loss, on overloaded cores, a member that heard only the servers won an election while the host was changing. It made itself the root of nobody, and said `connected` for 2 s. The others kept their root, and it was replaced after 3.8 s. This is a fault of the product, and is not traced further. |
| `thin`, 990203 | `planned_gap`, twice | One listener had gaps of 318 and 327 ms, on distant thin links at 20% loss. The manual's limits allow that between distant regions, but the check does not, and it was not changed. |
| `service`, 990105 | `no_gaps`, 20 times | A newcomer that arrived while there was no host was given `forgotten` in place of earlier chat, as the manual says. With those counted, its 319 steps have no gap. The check ignored `forgotten`. It now counts those that end before the member's first join, and the same record then breaks no check. |

Of the 52 trials, 46 held and caught their planted faults. The first five below were wrong about this release, and were corrected. Each of them then held and caught its planted fault, in one run on the same program. `member_cap` still has no verdict.

| trial | why it failed |
| --- | --- |
| `forked_call` | It did not expect the jump of indexes at a reopening. A `forgotten` with `by_reopening` must now cover the jump exactly. |
| `stand_in_for_the_dead` | It expected no stand-in until the moderator is dropped, but the manual gives one after 10 s. It now demands one after at least 10 s and before the drop, and its planted fault is a stand-in who comes at once. |
| `end_for_all`, `silent_member` | They expected to hear a member whose devices went off at a mute or an absence. That member must now be unheard until it sends `devices`, and heard afterwards. |
| `ipv6` | It held, but its planted fault, a server without IPv6, now keeps the creator from connecting, before the second member starts. The trial now expects that failure. |
| `member_cap` | Its 349th member did not connect in time, on three cores that eight other jobs shared. A run on 13 cores was stopped after 100 s, with no verdict. |

Twenty-four more random calls of programs, on the seeds 772001 to 772024, were judged by the corrected copy of 0.5.1's judge. It flagged three. One was two equal time stamps, and one was a member that was rightly `disconnected` during a reopening. In 772010, a mute that was given as the meeting ended was still answered `refused` after its target had obeyed it, so a8727597 mends only a part of that bug.

The lesson is that whatever CI does not run goes stale within a release. A short `mixed` call, and a short call with an absence of 30 s, would have shown most of this when the rules changed.

### After the last fixes

A shorter record ran on 73b0d2fc, on a quiet machine: four `service` calls, three `mixed` calls and two pairs, from seed 553100. No check was broken or unjudged, in 17,421 cases of `acked_survives` and 268,699 of `one_order`. It had no `large` or `thin` call, so the two findings above still stand.
