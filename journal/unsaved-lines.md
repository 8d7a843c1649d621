# Lines and kicks while nothing can be saved

With every server down, media, moves and changes of root already went on, and a waiting mute or kick stopped its target's media. Stories showed two gaps.
A line was shown to nobody, and someone whose kick waited went on hearing everything.

## How a line travels

| option | verdict |
| --- | --- |
| Its author repeats it through the tree, as with orders | Orders fit one datagram. Minutes of chat from everyone, four times a second, do not |
| Its author sends it to each member | Needs a link between every pair, which large calls and pages lack |
| Neighbours hand it on until each confirms it | Kept. It is silent once everyone has the line, and a member who returns from a split gets it even if its author has died |

A receiver must know when a line is saved. Request numbers cannot tell it, because chat is numbered only a datagram ahead so that orders can pass.
Matching by text fails for someone who says "ok" twice. The ledger now counts each run's lines, and an unsaved line carries its place in that count.

At first any member spread a line once its log had stood still for a second. In a flood that is common, and the signed lines then took 44% of the host's log
bytes (2,457 kbit/s against a limit of 2,000). A member that is no deputy now waits until it has had no sign of a working host for 4 s.

Nobody but its author saves a line. Letting a host save signed lines would rescue those of someone who has left, but a leaver's queued lines are
refused, and a refusal promises that they never take effect.

## Someone who is kicked meanwhile

A line names the waiting kicks that its author knew of, and how far its author's log went. So a relay that has missed the kick still withholds it.
That left a leak at the end of the outage: another member's line could be committed before the kick, where its target may read it. Lines now wait behind the kick.

The links' bans did not fit, since a lifted ban is never believed again, and a waiting kick can lapse and return. Members instead ignore the target's
datagrams, so the tree repairs itself around it as around a dead member, also if it is the root. That begins only after 5 s without a working host,
because an ordinary kick first moves the target's children away, and must not cost them a gap.

The search then found two calls in 4,000 in which the kicked member hosted when the servers came back, and the others needed 7 s to outvote it. A moderator now
overrules such a host, which shortened those two waits by 0.8 and 1.7 s. No story yet fails without that rule.

## Orders as a list

A moderator used to repeat its waiting orders as log entries. Only those with a number could go, so one mistyped name, or five earlier orders, kept a kick from
acting. And the count of the repeats was unsigned, so a muted guest could send a huge one and make the mute lapse. Now the moderator signs each repeat of one list,
which names whom it silences just now.
