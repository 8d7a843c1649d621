# Less picture before no picture

## The problem
Video was all or nothing, and four places could switch it off: the root's choice, the tree's slots, a
pause for a thin downlink, and the report to a speaker. With ten cameras on uplinks of 3 to 20 Mbit/s,
some members got four pictures and others none. A 2.5 Mbit/s downlink got none, though two would fit.

Figures are from `scenarios/gallery.toml`, one group at a time unless it says otherwise.

## Shape
| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does a temporal layer travel? | As a stream with its own numbers. | As a flag in one stream. Every dropped frame would be a hole, and cursors, parity and the watch for keyframes would each have had to tell it from a loss. |
| How is layered video delivered? | Whole frames, in order. | As it arrives, with counts of what was left out. That needs a signal on each hop for "dropped on purpose", and VP8's picture numbers as well. A decoder waits for order anyway. The price is one wait of 150 ms when thinning begins. |
| What is a wish? | Lanes for each source, and a rule for new talkers. | Lanes alone: a new talker would wait for a lineup to go down and wishes to come up, about 750 ms by arithmetic. A tile count alone: a relay could not ask for the smaller size that a thin child needs. |
| Who orders the tiles? | The root, moving each new talker to the front. | Each listener. Subtrees would want the union of many choices. |
| Who repeats a still screen? | Its sender, under new numbers. | Each relay, under the old ones. A newcomer's parent may never have carried it. |

A wish leaves out the caps that come from above. If it obeyed them, nothing would ever ask for more.

## Thin links: temporal layers or a separate small stream
Both were built, since a sender may offer either. The question was which to lean on. `thin`, 60 calls,
seed 4101; the rows without temporal layers had them priced so that they were never dropped.

| the camera | talker seen | talker kbit/s | tiles seen |
| --- | --- | --- | --- |
| one stream of 1,400, temporal layers | 0.890 | 404 | 0.28 |
| one stream of 450, temporal layers | 0.957 | 241 | 0.45 |
| 120 and 450, no temporal layers | 0.994 | 141 | 0.73 |
| 120 and 450, temporal layers | 0.977 | 149 | 0.90 |
| three sizes, no temporal layers | 0.996 | 158 | 0.73 |
| three sizes, temporal layers | 0.974 | 164 | 0.90 |
| the same, but a talker keeps its frame rate up to the medium size (chosen) | 0.991 | 176 | 0.79 |

The small stream wins: dropping frames saves 40%, where a thin link needs 90%. We had expected temporal
layers on top of it to be free. They cost the talker, because at 15 frames a second one stall leaves too
few. So frame rate is the first thing that a tile gives up, and nearly the last for a talker.

## How full a link may be
The first version filled 95% of an uplink. On `thin`, relays then sent 90 to 100% of their true rate,
each keyframe left a queue at each of three hops, and frames came whole but late. 40 calls, seed 25:

| share, less kbit/s | talker seen | talker kbit/s | tiles seen |
| --- | --- | --- | --- |
| 95% | 0.878 | 345 | 0.95 |
| 85%, 400 | 0.961 | 231 | 0.94 |
| 75%, 500 | 0.973 | 166 | 0.88 |
| 65%, 600 | 0.971 | 119 | 0.74 |
| 85%, 800 (chosen) | 0.974 | 164 | 0.87 |

A keyframe is a number of bytes, so the reserve for it is a rate and not a share, and fast links keep more.

Before that, the tree still switched surplus children's video off, and the talker was seen 0.58 of the
time. Without the switch it was 0.82, and 0.84 once a seat needed room only for a modest view (24 calls).

## Handoffs
| seen | cause | change |
| --- | --- | --- |
| A planned move froze the new parent's own camera for 576 ms. | Nobody below had wanted it, so it waited for a keyframe. | A lane that a child had by another way is resumed from above without one. |
| After a root's death, video p99 1,114 ms (`small`, 48 calls). | The new root gave its first orphan the best size, and took it back as the others came. Each change was a keyframe. | Nothing grows for 1.5 s after a child moves in, and a broken picture is asked for three times before backing off: 811. |
| An orphan under a phone had no picture for 1.9 s. | Two large sizes flowed on while it waited for small keyframes, which queued behind them. | An old size that overfills the link stops at once: 1,065 to 893 (`medium`, 32 calls). |
| Pins changed size 9 times a minute (`large`). | Two talkers overlap at each turn, and pins made way. | A pin that was cut waits 15 s: 5.9. |

## Packets lost to a guess
A stream without marker bits lost most of its packets below its own sender, whose echo waited for the
end of a frame. Mending the echo still left 55 of 60 at the root. The second cause was the group, the
unit of repair: it ran on for 32 packets, and the hop gave it up as too old while packets still joined
it. A group now ends after 30 ms.

## What a sender drops
An outside recorder found frames delivered after an unmute that did not decode. Packets dropped at
their source get no number, so no listener sees a hole. The sender now drops the rest too, until a
keyframe. The simulator missed it because its encoder stops when muted.

## The wire ratio
`medium`, 13 calls, seed 78: 1.40 as it is, 1.31 without the extra loss, 1.23 without pins, and 1.16
with neither. A pin is one listener's wish, yet it is uploaded and crosses each edge above that listener.
Sending it straight from its camera would break the rule of one parent, so the miss stands.
