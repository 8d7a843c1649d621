# Withholding, deleting and expiring chat

Three features need a log that lacks some of its chat: keeping earlier meetings from newcomers, a moderator's deletion, and an operator's expiry.
Until now only honest clients did the first, and nothing did the others.

| option | verdict |
| --- | --- |
| Serve nothing before a snapshot | The last snapshot is from the start of the last meeting, whose tabs vanished without writing another. Whoever comes first next week needs the entries since |
| A key for each meeting | The roster would need a second key, and someone must hand old keys to returning members when nobody is there |
| Daily journal files, deleted whole | Every chain would need a snapshot newer than the file, which an idle call cannot write. Nor does it delete one call's chat |
| Seal a line's text apart, outside the chain's hashes | Kept. One mechanism serves all three, for 16 bytes a line |

The price is that about 150 bytes of each line stay on disk for good, so expiry protects privacy but does not bound the disk.

Members could blank entries too, but then a member that holds a blank could hand it to one who is owed the text. So members send nothing up to the last
entry that is blank, deleted or from before the reader's first meeting, and the reader turns to the keeper, as it already did when members could not help.

## When a meeting is over

Until 0.6 a server withheld text from a stranger once it had heard no host for 30 s. A model showed three ways round that: the stranger could be elected and
list itself without marking a new meeting, its own heartbeats made the old meeting look alive, and it could show a later certificate to a server that lagged.
A server now gives a stranger no text at any time, which closes the last two. For the first, the vote says that the candidate is a stranger, and the server takes no first write but
the mark. See [the meeting's boundary](meeting-boundary.md).

## The moderator's link

A separate key that promotes its holder would need a new kind of authority in the ledger and at the keeper, and its holder would still find their name
kept for the identity that they had lost. The link instead carries the identity itself. A page already makes one for each meeting, as the program does by default.
The program gives it only when asked, so that it does not end up in logs.
