# Orders that outlive their authors

## The problem

Five faults had one cause: an order was a numbered request like a line of chat, and only its author could save it.

| fault | what it came from |
| --- | --- |
| An `end` in an outage had 7 of 10 lines refused that the chair had seen | It waited only for its own author's lines |
| A waiting deletion erased 4 of 4 votes that were written 10 s after it | It erased through its own place in the log |
| `mute_all` behind a kilobyte of chat and an `end` silenced nobody | It had no number yet, and its target knew it by its number |
| With two moderators who each sent chat, `end` and a kick, one's target read the other's line | The lines waited for the kicks, the kicks for the ends, and the ends for the lines. Some lines had to be let through |
| A removed guest was back, and read what was said of him, if the chair left before the server returned | Members held only a summary of the order, which lapsed 6 s after a host worked again |

Each order existed in up to four forms: unnumbered, numbered, logged, and as an item in a signed list. Three copies of the ledger's rules decided which of them to obey.

## Decision

An order has one form, which is its signed log entry. Orders have their own numbers, so each is signed as it is given. Members hand that entry on, obey it by trying it on a copy of their ledger, and store it if they host.

| choice | options | verdict |
| --- | --- | --- |
| Numbers | Keep one series, and add a second serial for carried copies | Not built. Every order could be in the log twice, and the queue would keep all of its cases |
| | One series for orders, taken strictly in turn | Not built. A kick behind a waiting `end` is then stuck again, and a lapsed order leaves a hole for ever |
| | **Rising numbers in three lanes** | Kept. The ledger needs three counters for a run. Whoever hands orders on always begins with the oldest, so nothing overtakes within a lane |
| What an `end` waits for | Refuse it while any line is unsaved | Not built. The chair could not end a meeting in an outage, and go |
| | Name each author's last shown line in the order | Not built. Fifty authors fill a datagram, and lines that are shown after the order would still be lost |
| | **Whoever would store it waits while it shows unsaved lines itself** | Kept. It needs no field. While the author is in the call only the author offers it, since only it knows of its own lines that nobody has seen |
| What a deletion erases | Refuse it if a line has been stored since | Not built. It would never succeed against the flood that it is meant for |
| | **Everything through the position that its author had applied** | Kept. The server's erasure had to learn that the order and its last line are different items |
| A new invite | Hand it on like the rest | Not built. A relay that has missed a kick would give the kicked person the secret |

An order lapses by the log, and by no timer. It lapses when the call's orders end, and when its author comes back alone from a meeting that has ended. It also lapses once its author has made a request in a later run, or has been kicked. Only kicks, mutes and their undoing outlive a meeting that has merely fallen silent.

## What it costs

The code grew by about 500 lines, though the lists, their leases and two copies of the ledger's rules went. The ledger's record of orders and the host's storing of them are new. The queue of 707 lines became four files of 84 to 264.

A line now waits for its author's earlier orders to be answered, which is one round trip to the keeper. A snapshot has about 30 bytes for each run that has given orders since they last ended, and 8 for each order that could be retried.

An `end` waits for a vanished member's shown line until that member is dropped, which takes 30 s. So does the `end` of a chair who has crashed.

## Wrong guesses

- With separate numbers, an order first passed even the line that was sent just before it, because the host made that line wait for its share. `Orders.DoNotWaitATimeoutBehindALongLineThatIsLost` showed it. Numbered lines are now offered again just ahead of an order.
- A retry was recognised by its author alone, which was safe while an earlier run's requests ended at the new run's join. A carried order can come later than that, so the ledger now remembers the tokens of orders.
- A host that holds its own kick used to object to other candidates, which was harmless while such a kick lapsed. Now the member who shuns it must be able to take over.
- At first only an `end` or a deletion lapsed with its meeting, and nothing ordered one moderator's runs. A test on real processes had a sleeper bring `door open` into the next meeting, over an acknowledged lock, and an old `end` throw out a chair who had come back and gone on. Hence the rules above, and the host stores a run's held orders before it takes anything from the next run.
- Each author used to offer its own waiting limit on chat when the servers returned, so two moderators' limits could be stored in reverse. The host now stores those in the order in which it got them.
- A host whose kick waited for a successor went on logging its own orders ahead of it. It now takes none from an author whose kick it holds.

A member who slept could still bring a vanished moderator's order after another moderator had ordered the opposite. [That is mended too](whom-a-reopening-cannot-see.md#an-order-that-comes-late).

The tests are in `tests/stories/waiting_orders_test.cpp` and `tests/pages/test_outage.py`.
