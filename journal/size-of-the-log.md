# The size of the log, and how it is divided

The rules of release 0.6 replaced guesses about reopening, time and meetings. We expected that to leave `log/`, `keeper/` and `membership/` smaller than in 0.5.1, apart from the owner and the backup. **It did not.**

| lines in the three folders | 0.5.1 (6a65ae84) | 0.6.0 | change |
| --- | --- | --- | --- |
| Code | 22,291 | 25,663 | +3,372 |
| Comments | 1,959 | 3,129 | +1,170 |
| Blank | 3,238 | 3,846 | +608 |
| All | 27,488 | 32,638 | +5,150 |

The next table gives each commit's net lines to its main subject, so a commit that did two things is counted under one.

| subject | lines |
| --- | --- |
| The owner (51620671, which also skips indexes at a reopening) | +235 |
| The backup, most of which is outside these folders | +22 |
| New features: grants, votes, services, groups, upgrades, the webhook and formats that can grow | +1,937 |
| The rules, and the bugs that were mended after them | +1,290 |
| Dividing classes, and typed reasons | +944 |
| Rewriting comments in plain sentences | +565 |
| Quicker elections, and less load on the servers | +157 |

Only two rules made the code smaller: proven time by 61 lines, and the end of meetings by 214. The others replaced a guess by a wait or a proof, which takes more code. Carrying a waiting order to any host cost 512 lines, and making a reopening wait cost 266.

## What we looked for, and did not find

- **Dead code.** A count of the uses of every name in those headers found none that only its declaration uses, except for what the tests' model of a server offers.
- **Copies.** A search for five or more lines of the same shape found nothing of substance in these folders among its 60 strongest matches. By reading, the fact that a run has caught up was kept twice, and so was the test of who moderates. Both are now kept once.
- **Guesses that the owner makes needless.** `ForkCheck::is_usurped()` and the receipts decide who may take a call back. A call from before 0.6 has no owner, so it still needs both.

## One interface for the two councils

About 70 places ask which council is in use. They were left as they are. Four of them choose between the two elections, and an interface would suit those. Most of the rest add one condition to a rule that both councils share, such as whether a waiting kick holds chat back. Behind an interface each would become a method that returns a constant, or the shared rule would be written twice. The council can also change during a call, and some places go by the committed one while others go by the latest in the log. Only removing the council `members` would remove them, and users were promised that it stays.

## Dividing ControlLog

`ControlLog` was one class in nine files, so any of its methods could touch any of its fields. It now only routes inputs and fixes the order of a turn. Twelve classes have the rest, and each may use only those above it in this table.

| class | job |
| --- | --- |
| `ViewPublisher` | Shows the call to the tree, the media and the links. |
| `Diagnosis` | Says why there is no host. |
| `ReopenRequests` | Answers the application's `reopen`. |
| `Exit` | Rests, leaves and stops. |
| `MeetingEnd` | Keeps a run from carrying its meeting into the next. |
| `Applier` | Applies committed entries. |
| `Exchange` | Exchanges committed entries with any member. |
| `Doorstep` | Weighs the answers that this peer gets at the door. |
| `Knocks` | Answers knocks, and takes the answers to its own. |
| `Leadership` | Follows, stands and leads. |
| `RequestIntake` | Takes what is meant for the host. |
| `TreeCommands` | Carries out the tree's commands. |

Passing all of them one shared object would have been shorter, but would have left every part able to reach every other. Naming each dependency cost most of the 608 lines that this change added. The reports of 24 searched calls (seed 4242) and 9 calls of meetings (seed 4243) were the same before and after.

Three classes of these folders are still spread over several files: `Ledger` (six), `Record` (three) and `KeeperElection` (two). The ledger's rules cut across its subjects, and its snapshot mixes their fields in the order in which releases added them. Dividing it would put the replay of stored logs at risk.
