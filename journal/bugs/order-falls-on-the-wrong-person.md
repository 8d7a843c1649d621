# An order fell on the wrong person

**Found by** independent testing of moderation on real processes.

**How it showed.** Two guests were called sam, one after the other, and the second came back as max. A kick of sam banned the first. A kick
that was sent just after the moderator's restart banned an earlier José, and left the present one, whose accent was a character of its own. A mute was
shed or refused in the same ways.

**Cause.** An order carried a name, which was looked up twice: by its author, in whatever ledger it had, and by every peer when it was applied. Just after
a start the author's ledger is old or empty. And an account holds only its latest name, so "whoever had it last" skipped anyone who had been renamed. A third
way showed while I wrote the tests: an order that is delayed falls on whoever has taken the name meanwhile.

**Fix.** An order carries its target's id. The author finds it when the order is given, in the events that its application has seen. A run that has not applied
its own join holds its orders back until it has. The ledger remembers former names, in its snapshots too.

A name that the author has never seen may be a newcomer's. Refusing at once would break a bot that hears of people another way, and no timer can
say that a log is current. So that order goes by exact name, and if the verdict is "no such member" the author, whose ledger is now current, looks once more. Later
orders wait, so that they keep their order.

**A bug that the fix caused.** Independent testing of it found that a delayed order now fell on a guest who had left, while a newcomer had the name. Everyone applied `join bo`, `mute bo`, and Bo was
heard: events give only names. My own test had demanded just that. Such an order is now refused, which is true whether the two are one person or not. The host notes in a join whose name it takes, since
the verdict must not depend on look-alikes. Nor may it rest on former names, which peers that start from an older release's snapshot lack.

**Stored logs.** The new fields follow the byte that older entries end in, so those keep their bytes and their verdicts. `tests/upgrade` replays them.

**Tests.** `Orders.*` in `tests/access`.

**Cost.** Nine bytes for each order. An order for an unseen look-alike takes two round trips. An event names its target by its latest name, which after a rename is not the one typed. See also [the kick that followed a former name](kick-follows-a-former-name.md).
