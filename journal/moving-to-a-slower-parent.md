# Moving to a slower parent

## The problem
The starting design swaps on the new parent's first packet, so no round trip falls inside the gap.
We took that to mean that planned moves had no gap. The first run of `crowd.toml` said otherwise:
peers that moved under the fibre newcomer waited 150 to 240 ms for their next packet, and lost none.

The newcomer sat five hops down. A child that has played up to time t, and swaps to a parent that
has only got to t − Δ, hears nothing new for Δ. The gap is the difference in delay, whatever the
handshake does. With longer round trips it would break the 300 ms promise.

## Options
| option | result |
| --- | --- |
| Hold the label and swap (the starting design) | `crowd` gap p50 87, p99 233 ms |
| Refuse every move to a slower parent | Not built. Every host transfer and every leaving relay needs such moves |
| Take both feeds for a while | Not built. It is two parents at once, and the slower feed would still add nothing |
| Play the old feed at half speed until it is as far behind as the new one | p50 64, p99 93 ms |

Both figures are 20 calls, seed 102, before and after 960c833. On `handoff.toml` (240 calls, seed
101) the p99 fell from 118 to 112 ms for `transfer` and from 119 to 99 ms for `leave`.

The last option won. The child holds its old parent's datagrams in a delay line that grows by 1 ms
for each 1 ms of media, so audio comes every 40 ms instead of every 20. A jitter buffer stretches
over that without a sound. Each probe echo carries the candidate's beacon, so the child keeps
measuring the distance and commits when it has nearly closed. Held datagrams are fenced as they come
out, so to the rest of the protocol easing is only a slow network.

## What went wrong on the way
- **One measurement was not enough.** During a transfer a child may move under a sibling that is
  itself easing. So the loop is closed, and the label is held only from the commit: a hold from the
  grant blocked such a child until its sibling had swapped.
- **Chasing a descendant.** Two peers crossed, and the loser went on easing towards a candidate that
  was now its own child. That distance never closes. The delay reached its cap, media became too old
  to play, and the gap was 1,040 ms. Now a child gives up when it has eased 100 ms past the first
  measurement, and checks its map before it starts.
- **A fixed cap of 300 ms was wrong.** It ignored how old the media already was, and who was below.
  The cap is now the time that media has left for the farthest listener.

## What is left
A change of speaker is a change of delay too, and nobody knows of it ahead. It, and not the handoff,
was behind each of the four largest `transfer` and `leave` gaps in 800 calls (175 to 214 ms).
