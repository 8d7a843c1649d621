# A deletion spares lines that were waiting

**Found by** independent testing on real processes, in every run.

**How it showed.** While the server was down, a moderator saw six lines as not yet saved, and deleted the chat. Three of them were
saved after the acknowledged deletion, and a newcomer got them. With no fault, the same happened to lines that she had just pasted herself.

**Cause.** A deletion is an order, and orders pass chat that waits.

**Fix.** A member refuses its own `delete_chat` while it shows an unsaved line, or while the order would pass lines of its own. It does not
wait instead, since later orders would then wait too, for up to 30 s if a line's author has died.

**Tests.** `Unsaved.ADeletionThatWouldSpareAShownLineIsRefused` and `ADeletionThatWouldPassItsAuthorsOwnLinesIsRefused`.
