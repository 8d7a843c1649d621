# What slow tabs send their servers

## The problem

When [a machine of the load](load-of-tabs.md#what-the-machines-answered) filled its cores, each of its tabs sent the servers 13 messages a second, against 0.2. The first guess was
that attempts at connections were repeated with no back-off. That was wrong: an attempt already lasts 5, 10, 15 and then 20 s, and once the newcomers had their connections no ticket was sent at all.

A tab that was only given every input a second late did not show it, and was back at the calm rate within two minutes. A starved tab is different, since it runs in turns, and finds a batch of inputs at each. With that model,
four members and six newcomers sent 3,500 messages a minute for as long as they were starved. Such members are [deaf](../docs/congestion.md), so they let nobody in, and everyone keeps asking the servers.

## The causes

These are messages in the third minute, from ten tabs that run once a second, on virtual time.

| kind | before | after | cause, and mend |
| --- | --- | --- | --- |
| Answers to probes | 1,620 | 144 | A server probes a host a dozen times, and the host answered every copy that it found waiting. It now waits a little longer after each answer. |
| Newcomers' looks, and other pings | 1,143 | 202 | A newcomer asked for a fresh view at least every second, whether or not the last had come. Looks now grow to six round trips apart, with jitter, and none is made before the host can have been silent for long enough. |
| Ballots and their reads | 492 | 144 | After an objection a candidate waited 800 ms. It now waits up to eight round trips if that is longer, with jitter. |
| Heartbeats | 180 | 180 | A host whose confirmations are late asks each server once a second. |
| In all, with the rendezvous's | 3,494 | 793 | Calm is about 120. |

Each wait is counted in round trips, so a member on a usual path waits no longer than before. A fixed longer wait would have slowed the end of every partition.

Tickets now have jitter too, and a fresh attempt at a page that has never answered does not begin its quick repeats again. A pause between urgent attempts was built and taken out: it saved nothing here, and a pair whose
network came back met up to 8 s later.
