# Reasons have a type

The call gave each reason as an English sentence, and five places decided by reading it. The page chose its notice by searching for one of 23 phrases, and hid any other reason that held one of 19 words of jargon. The owner's commands, the meeting program, the simulator's cast and two checkers compared whole sentences. A test existed only to keep anyone from rewording those phrases. The search was also wrong by itself, since a file's path or a member's name could hold a phrase.

| option | verdict |
| --- | --- |
| One enum with a member for every sentence, and one table of texts | Not built. There are over a hundred sentences, many hold names or numbers, and no code tells most of them apart. |
| A word in the event's `target`, as `reopen` already is | Not built. The compiler would not check it. |
| **A `Reason` is a `Cause` and a text, written together where the reason arises** | Chosen. There are 28 causes, which is as many as some code tells apart. |

A reason that names no cause is for whoever runs the program, and the page shows a general sentence in its place. That default is the safe one, because such a text may name a file or an address. `plainly()` marks a text that anyone may be shown, and replaces the list of jargon.

The library repeats the enum as `CallCause`, and a test compares the two lists. The JSON lines, the C interface and the browser SDK still give only the text.

## Three words

*Seat*, *stand-in* and *witness* were given one meaning each at the same time, since both changes touch headers that nearly everything includes.

| word | now means only | its other meanings became |
| --- | --- | --- |
| seat | A voter's place in a council | `RunId` for one run of a member, *node* for a member of a played call, *adopter* for a would-be parent, and *chosen* for a talker whom the root forwards |
| stand-in | The guest who keeps order | A backup *bridges*, a restarted voter *counts by its disk*, and a size of a picture *substitutes* for another |
| witness | Another party whose report confirms what a peer cannot see | `Testimony` for the message, `Judge` in the swarm and the log's tests, and `CodecDetector` |

The names of some tests still use the old senses. The reports of 24 searched calls (seed 4242) and 9 calls of meetings (seed 4243) were the same before and after.
