# Naming the link at fault

A member that loses datagrams from its parent cannot tell from that path whose link loses them. But it has other paths that carry
traffic all the time, to its standby and to the root. If they lose too, the fault is its own. If they are clean, it is the other end's.
A pair has no such witness, and is told only that the connection between them is bad.

The links' own estimate of loss could not serve. A quiet path starts from the loss of the whole downlink, so a bad parent would have made
every path look lossy. The room therefore gets plain counts of datagrams, each way, and keeps ten seconds of them.

`tests/quality` gives one member of five 15% loss, as a leaf, a relay or a talker, and has a fourth call with 1% loss in which nobody may be blamed.

| rule for blaming the other end | calls in which someone was wrongly accused |
| --- | --- |
| The other paths lose under a fifth as much | 1 of 400 |
| They lose 3.5 standard deviations less than they would if the fault were here | 1 of 800, the same call |
| The same, but second by second | 0 of 1,600, and the right link was named in each |

The first guess was chance alone, and that was wrong. In that call the witnesses' clean seconds from before the loss began counted as
evidence, while repair had raised the traffic of the suspect's path. Each second is now compared only with itself.

Only loss and silence were tried in this way. The rule for queues has the same form, and no such trial. A member also cannot see the
link of a talker with whom it exchanges nothing, unless it is the root. That would need the root to pass its verdict down the tree.
