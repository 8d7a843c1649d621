# A run was heard before it knew that it was muted

**Found by** independent testing of restarts on real processes.

**How it showed.** Both forms lasted for as long as the call had no host.

- A member applied its own mute and restarted. One who had slept through the mute got all of its audio.
- A muted guest returned under its name with a new folder. A member who had applied the mute got all of its audio.

**Cause.** A run sent from its start. But it applies nothing past its snapshot until there is a host, and a name's mute comes only with the join.

**Fix.** A run sends, offers and repeats nothing until it has applied its own join. That also covers a run whose name or invite will be refused.
A screen is kept meanwhile, and repeated afterwards.

**Rejected.** Obeying the orders in the stored log mends only the first form. A listener that plays only those whose join it has applied would not hear
a true member in a split. So the rule is the sender's alone, and does not bind an altered program.

**Tests.** `WhoIsHeard.NotAMutedMemberThatRestartsBesideOneWhoMissedTheMute` and `.NotARunThatNoHostHasLetIn`, which failed before.
`.AMemberWhoseJoinTheListenerLacksIsHeardWithoutAHost` guards what must not change.

**Cost.** A member that restarts while there is no host is not heard until there is one. It already heard nobody. A keyframe from before the join is not sent,
and the encoder is asked for another. From the start of a fifth member who talks at once to its first audio at a listener, as the median of 21 simulated calls:

| round trip | sync | newcomer, before | after | restarted, before | after |
| --- | --- | --- | --- | --- | --- |
| 10 ms | 5 ms | 230 ms | 230 ms | 230 ms | 230 ms |
| 10 ms | 50 ms | 270 ms | 350 ms | 170 ms | 370 ms |
| 150 ms | 5 ms | 470 ms | 730 ms | 570 ms | 890 ms |
| 150 ms | 50 ms | 450 ms | 870 ms | 690 ms | 990 ms |

One that has missed many events also waits until it has fetched them.

**That first cost was a bug**, since media is to need no majority.

**Tried and undone.** A run sent after 4 s without a host if its folder showed it present and held no mute of it, and a root that knew of a later mute refused it. That passed the
story, though the member still heard nobody. But independent testing then had a member muted while it was down, beside a listener who slept: that listener got all of its audio, 3 of 3.
So did one beside a member that returned with a folder from before its mute.

**Its fix** is `Reentry`. A member that has had no working host for 3 s answers a knock with how far its log is committed. The restarted run applies that much, and goes on as if its last run had slept.
Three rules close what undid the first try. A member that has slept since it last had a host is no witness. The run catches up from the witness, so an old folder hides nothing.
And it reads any server that answers, though that is no quorum, and stays out if it finds a mute or kick there.

Independent testing found three holes in that last rule. The run assumed that its election had asked the servers, which it had not while a member still named the dead host. A server's ban was believed only from a quorum.
And mutes of the microphone were not looked for. `Reentry` now asks by itself, goes on checking, and only ever lowers what it has granted (`WhoIsHeardAfter`).

Its generations begin at the log's position and the wall clock, which lies between those of its last join and its next. It cannot be the root, since an epoch needs a join of its own.

**One witness was too few.** If it was cut off when the order was given, and no server that holds the order answers, the restarted member cannot tell that call from one without an order.
It was then heard, which 0.4.0 never allowed. So listening and sending now need different proof. One witness lets the run listen.

| it sends once these have vouched | verdict |
| --- | --- |
| Nobody but a host, as in 0.4.0 | Safe, but one restart in an outage of the servers silences a member until that ends |
| A quorum of servers | Adds nothing, since there is then a host within seconds |
| The moderators and the last host | They may be the ones who were cut off, while the rest had a stand-in |
| Everyone on the roster, and every moderator, present or not | Kept. The author of any order is among them |

The run asks those who are missing by name, since its ordinary knocks go to members at random. The price is that if anyone is dead, asleep, restarted too or out of its reach,
or a moderator is away, it only listens until there is a host. In a call too large for a full mesh, expect that.

**What is left.** A kicked member who restarts beside someone who missed the kick can listen, as it could without the restart. The rule misses only an author who joined after all the witnesses were cut off.
If the clock is set back between two such restarts, the second may have to wait for a host.

**Tests.** `WhoIsHeardAfter.NotOneThatRestartsWhereNobodyKnowsOfTheOrder` failed for all four kinds of order. `WhoIsHeard.OneThatRestartsAmongTwentyWhileNothingCanBeSaved` guards what is kept,
and `.AMemberThatWasNeverMutedAndRestartsWithoutAHostOnlyListens` shows the price.
