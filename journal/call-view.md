# One view of the call

The tree, media and status called 38 of `ControlLog`'s methods, and so included nearly all of the log. Any change in it could reach them, and rebuilt them.

| option | verdict |
| --- | --- |
| An interface with the same methods | Ends the includes, but leaves as many questions, each of which may be answered in the middle of a change |
| A value that is refilled after every input of the peer | Every media packet would pay for it |
| **A value that the log refills after its own inputs** | Chosen: `CallView`, which is to the log what `Place` is to the tree |

Its danger is a change that forgets to refill it. So the log's tests compare the view with a fresh one after every input.

Two things did not fit a plain value. A member's intent depends on the time, since a dismissal runs out, so the view holds that deadline.
The roster and the runs of members are large and rarely change, so the view points to the ledger and answers for it.

What only a host can work out, such as its best successor, stayed a question. Those and the tree's commands are the 15 methods of `HostRole`.
Numbering failure domains moved behind it, so the tree no longer knows how they are guessed.

The reports of 60 calls of the search and of a thousandth of `handoff` and `host-loss` were the same before and after, apart from time and memory.
