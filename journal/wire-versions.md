# Telling peers of different versions apart

Version 2 of the wire shares nothing between members with version 1. A released program cannot be
changed, so what its user is told has to come from words that it already has.

| option | what the old program's user sees |
| --- | --- |
| Raise the rendezvous's version too | "the rendezvous does not answer", which is false, and every server must be upgraded at once |
| Speak enough of version 1 to turn the peer away | One of its fixed reasons, none about versions; and code kept only for old programs |
| Raise the invite's version | "the invite is of version 2, and this program reads version 1", at once |

We took the last, and left the rendezvous's format alone. Peers of all versions therefore meet there.
A card now starts with its version, under the invite's seal, so a new peer says which side must
upgrade: as a warning if it is in the call, and as the reason for `disconnected` if it is not.

An invite of version 1 keeps its text until it is replaced. An old program that is given one for an
upgraded call says only that it finds no member; the members are the ones who are told why.

Messages had three encodings: the log's `fields`, the tree's tuples, and functions written by hand.
The log's became the only one, since stored entries already depend on it.
