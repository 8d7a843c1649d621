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

A server can withhold from a stranger once it has heard no host for 30 s. `models/keeper_meetings.pml` shows that this is not enough, in two ways.
The stranger can be elected and list itself without marking a new meeting. And its own heartbeats make the old meeting look alive. So the vote
says that the meeting has ended, the server remembers that with the certificate, and it takes no first write but the mark.

The model then found a third way, which we had not foreseen. The stranger writes the mark at two servers, is elected again without that condition, and shows the new
certificate to the third, which lags and now hears a host. So a server that lacks its host's base withholds too.

## The moderator's link

A separate key that promotes its holder would need a new kind of authority in the ledger and at the keeper, and its holder would still find their name
kept for the identity that they had lost. The link instead carries the identity itself. A page already makes one for each meeting, as the program does by default.
The program gives it only when asked, so that it does not end up in logs.
