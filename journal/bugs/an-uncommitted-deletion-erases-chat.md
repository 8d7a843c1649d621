# A deletion that was never committed erased chat

**Found by** a test from outside, of three servers.

**How it showed.** A moderator and one server were cut off together, and she asked to delete the chat. The others went on without that order. Returning guests got `forgotten` for five acknowledged lines.

**Cause.** A server erased by the list at the end of its own log.

**Fix.** Servers tell each other whether their copy is synced and counts toward a quorum, and which deletion they know to be committed. Only that knowledge, journalled as a row, starts the erasing. The host's word would not do: it often leaves at once, and a server that was away never hears it.

**Tests.** `WithholdingAtThree.ADeletionThatWasNeverCommittedErasesNothing`.

**Cost.** Two bytes or more in each notice between servers, and a row for each deletion. If a vote comes within some 50 ms of a deletion and its winner never writes, erasing waits for the next host.
