# A host that reaches only the servers said `disconnected` late

The short run from outside cuts off everything that members send to the host. Once the servers were the default council, that host
heard nobody for 6.5 s and never said `disconnected`.

It cannot tell that from everyone else's death, so it rightly goes on hosting. The others replace it after about 3.5 s, and the 5 s
before `disconnected` were counted from there. `Status` now also counts them from when it last heard any member.

That still failed one run in 16, when the election took 5.2 s at 20% loss. But the keeper's probes tell the host much sooner that
others are alive and miss it, so it no longer waits to be replaced. None of 24 runs then failed.

A host that keeps a smaller part of the call still hears members, so that part said it only after about 8 s. Both cases now have one
rule. When a probe names more supporters than the host has followers, the host dates the split from the last word of those who are
silent, and passes that age on in its heartbeats. It takes it back as soon as enough of them answer again, so a split that heals
before the election raises no alarm.

We first thought of letting each member conclude it from the keeper's refusal of its own ballot, which needs no new field. But a member
that is no deputy stands only after 4 s of silence from its host, and that host is not silent until it has been replaced.

The first version raised two false alarms, which the short run from outside caught. A deaf host told the larger part, which still heard it, that it was the
smaller. And a new host took a late ballot of its own election for a split, and dated that 4 s back, since nobody had answered it yet. `ANewHostDoesNotTakeALateBallotForASplitThatHasLastedSeconds` fails with that mend taken out.
