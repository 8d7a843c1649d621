# The meeting's boundary

In 0.5.1 one guess, that 30 s with no host ends a meeting, did three jobs. It hid the chat from newcomers, lifted mutes and limits, and switched devices off. Too early a guess lifted a mute, and too
late a guess leaked chat, so neither side was safe and each fix refined it. That code had 29 of the release's bugs, and left twelve known ones. Four were reproduced on real processes: a stranger read
a meeting that all had left in an outage, a fast clock revived a meeting at a reopening, a reopening lifted a busy meeting's mute, and a line from a long cut was stored in the next meeting.

## Decision

Each job has its own rule, with a safe side.

| what | rule | when in doubt |
| --- | --- | --- |
| Earlier chat | The keeper gives a stranger no text. A new host that has not been there throughout closes the backlog. | It is withheld. |
| Mutes and limits | They end at `end`, when nobody owes a goodbye, or after six hostless hours of [running time](how-long-without-a-host.md). | They stand. |
| Devices and requests | After 30 s of hearing nobody, by its own clock, a member switches off and refuses requests. | They are off. |
| Lines and streams | A line that waited is refused when its meeting ends. A listener drops the media of a run that has not rejoined. | They are dropped. |
| The label | As before, 30 s with no host begins a meeting, and signs everyone off. | A meeting begins. |

The ledger alone ends a meeting, in `Ledger::end_meeting`, and its orders, in `Ledger::end_orders`. `MeetingBoundary` decides which of four marks a new host writes. The new verdicts are under
`Rules::kThird`. About 35 lines stay only to replay the logs of 0.5.1, in which limits came back with a returning member.

`models/keeper_meetings.pml` has no clock, and lets the keeper's count come out either way. It holds, and fails without any one of its five rules.

**Owing a goodbye.** An empty roster is not enough. A host can drop an office that is cut off, and then leave. So the ledger lists everyone who was dropped or signed off in silence, until they return.
That also keeps an outsider from lifting an absent meeting's mutes by coming and leaving.

**A restart counts as having stayed** if the keeper has timed the break at under 30 s, and the folder shows that the last run did not begin to leave. Without that, a chair who reloads while she waits
would lose her agenda for everyone who comes later. Without the folder's flag, a chair who left in an outage and came straight back would hand the chat to a stranger.

## A closing tab

A page cannot tell a close from a reload, and only its Worker can seal a datagram. At `pagehide` the page tells the Worker and blocks for 60 ms. The Worker sends one word to every member, and a host
logs it as a goodbye, which is no leave. The member is dropped after 5 s of silence, and a join before that cancels the goodbye with no event. A lone host logs its own goodbye, and stays on the
roster until someone else comes.

| option | result |
| --- | --- |
| A real leave at `pagehide` | Not built. A reload would cost the hand's place, and a lone chair's reload would end her meeting and its limits. |
| Taking a closed DTLS connection for a goodbye | Not built. Browsers also close connections that they replace, only neighbours would see it, and nobody sees the last tab's. |
| A sealed beacon that the server passes on | Not built. It needs a new route at the server, and fails in an outage. |

A browser that is killed, or a phone that discards a tab, fires no `pagehide`. That is a crash, and takes 30 s as before. So did one of our first six closes, by a Firefox guest in the instant
after it had connected, probably before it had a frame in which to send.

## What cannot hold

A stranger and the server see the same whether the members have gone or are meeting out of reach. Any finite wait can split a meeting, and an endless one blocks next week's. So a winner waits 4.5 s after an
outage or a sleep, and a split costs only the label, the backlog and the lines that waited.

## Tried

| option | result |
| --- | --- |
| Beginning a meeting whenever a newcomer finds nobody | Not built. A blip of 3 s at the host would sign everyone off and refuse their lines. Closing the backlog is a mark of its own for that reason. |
| Giving the backlog back when those who stayed return | Not built. The keeper's boundary would have to move backwards, which altered software could ask for too. |
| Refusing every waiting order when a meeting lapses | A stand-in's kick of the only other member was lost in an outage of 40 s, because he heard nobody while he shunned her. Orders now go on waiting if their author was awake and on the roster. |
| Refusing requests from the instant of waking | A program that wrote as it resumed was refused, though it was back 50 ms later and its meeting had gone on. For 5 s such a request now waits, and names the old meeting like any other. |
| Trusting the root to drop the media of an earlier meeting | Two guests who had been cut off together kept their own root, which fed the next meeting's stranger for 200 ms. Every listener now checks. |
| Feeding no unknown member after 5 s with no host | A member whose join one neighbour had missed went unheard as an outage began. The limit is 30 s. |
| The wait of 2 s for the last host, for everyone who is behind the keeper | A member who restarted as its host died took over 4 s to host. Those on the roster do not wait. |
| In 0.5.1: waiting 6 s after an outage | 15 stories failed, most by recovery's bound of 6 s. |
| In 0.5.1: emptying the roster at `end` | Not built. The tree follows the roster, so members would lose their way to the `end` itself. |

Two wrong guesses. We expected the waits to go with the guesses, but without them a newcomer whose path returns first closes a live meeting's backlog. And we took the leak of the two guests for a fault of the
new story, though the old rules had it too.

## What it costs

A mute can outlast its meeting by six hours if one member crashed. A pause of every machine for over 30 s now switches everyone's devices off. The lines that an office wrote while an outsider split its meeting are refused.
