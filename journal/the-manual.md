# A manual and code that can be read

## The problem

The manual has failed its readers twice, in opposite ways.

At first it grew to 60,000 words, with 8,000 more in the changelog. Each fix had added its rule and its constants to a page, so the pages repeated the code and drifted from it. Five of twelve statements that were checked had been false.

It was then written again to a word count, and came to about 24,500 words. Later features took it to 43,000 in the same style. That style saved words by dropping subjects, conditions and definitions, until only its author could follow it. The page of results held figures of several releases side by side, so a reader could not tell which was current. The comments in the code had gone the same way. Many gave a reason without saying what it was the reason for, such as "It may be a recruit's." The code also had a private vocabulary, in which `Standing` named four types and "vouch" had five meanings.

## Options for the manual

| option | outcome |
| --- | --- |
| Shorten each page where it stands | Rejected. That is what had made it cryptic. |
| Move the detailed pages beside the code, unchanged | Rejected. It would have met a word count, and kept a second copy of every constant. |
| Write it again by reader, to a word count | Tried. A model that compared it with the old text and the source found over a dozen false statements. Nearly all came from dropping a condition to make a sentence short, such as the second promise's condition on disks. |
| **Write it in full sentences, with no word count, and leave out what no reader needs** | Chosen. The manual grew from 43,000 words to about 52,000. |

The README gives each of four readers one path: someone in a meeting, an app's developer, an operator and a contributor. Nobody needs to read it all. One glossary defines the terms. A design page gives a mechanism and why it is needed, and leaves most thresholds to the code. The page of results has only the current release's figures, and [the earlier ones](earlier-figures.md) are in the journal. `tests/layout` checks that every link leads to a page and a heading.

Reading the pages against the code found facts that had gone stale, such as the wire's version number. Reading the changelog against the history found several changes that had no upgrade step.

## The code's words

Where one word had several meanings, the meaning that the field knows best kept it. No byte of any format changed. The label that a moderator signs to approve a keeper's key is therefore still `lanternhall vouch`.

| earlier entries of this journal say | the code now says | for |
| --- | --- | --- |
| `Standing` | `keeper::AccessStatus` | what a server lets a client do |
| `Standing` | `JoinStatus` | whether this run is joining, is a member or has stopped |
| `RunStanding` | `RunStatus` | whether a run is its member's newest |
| `Standing` | `Proof` | what a request to the rendezvous has shown |
| vouch | vouch | members confirm that a restarted member is on the roster |
| vouch | attest | a server confirms that it holds all that its partner had confirmed |
| vouch | approve | a moderator signs a keeper's new key |
| vouch | prove | a train shows that a link carries a rate |
| receipt | receipt | a keeper's signed statement of what it has stored |
| receipt | `flow::Feedback` | a receiver's report of arrivals, loss and delay |
| receipt | ack | the answer to a notice or a private message |
| pledge | pledge | a server's promise to a partner |
| pledge | `media::MuteAck` | a speaker's statement that it has obeyed its mutes |
| the keeper's `Desk` | `AccessPolicy` | the code that decides a client's access |

A comment now names its subject, and gives the condition and the consequence. Each mechanism's header says in a paragraph how it works.

## What went wrong

A riddle can be rewritten into a clear sentence that is false. One comment said of a constant that "it is a cautious share that has been proved". The first rewrite had the rate divided by that constant, and the code multiplies by it. The comments on constants in the core's source files were then each compared with the line that uses the constant. The others were checked only against the code beside them, so a few may be wrong in the same way.
