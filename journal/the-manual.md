# A manual that can be read

## The problem
The manual had grown to 60,000 words, with 8,000 more in the changelog. Half of it was table cells, it had no glossary, and five of twelve
statements that were checked had been false. Each fix had added its rule and its constants to a page, so the pages repeated the code and drifted from it.

## Options
| option | outcome |
| --- | --- |
| Shorten each page where it stood | Rejected. Earlier trimming of that kind is what had made it cryptic |
| Move the detailed pages beside the code, unchanged | Rejected. It would have met the count, and kept a second copy of every constant |
| **Write it again by reader, keeping what a reader must do or may rely on, and each design's reasons** | Chosen. It came to about 24,500 words |

A design page now gives a mechanism and why it is needed, and leaves the thresholds to the code. The changelog keeps only upgrade steps.

## What went wrong
A second model compared the new text with the old, and about 30 statements with the source. It found over a dozen that were false. Nearly all
came from dropping a condition to make a sentence plain, such as promise 2's condition on disks. It also restored 600 words that integrators need.
The test of the layout read its order of parts from a table in the manual, and now holds that order itself.

Most figures of 0.3.0 and 0.4.0, and the list of each check from outside, are now only in the history and in the checks' docstrings.
