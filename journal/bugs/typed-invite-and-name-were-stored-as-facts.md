# What a user typed was stored as a fact

**Found by** independent testing of invites, renames and returning members.

**How it showed.**

- One run with an outdated invite made the folder ignore the current one for good, and the member then forked the call.
- The first invite stopped working after 65 replacements.
- A member whom the call had forgotten was refused with the current invite, because the folder's older code won.
- A refused `--name` became the folder's name.
- After a refused `join`, `start` with that folder went to the call that had refused it.

**Cause.** Opening the folder wrote the command line into the profile. It took any unknown secret for a newer one and retired the true
one, and took any stored code for newer than the given one. Only 64 retired secrets were kept. A header alone, which a refused visitor
gets too, counted as having been in the call.

**Fix.** A run has a name and an invite that it *tries*, apart from the profile. They are stored when the log holds this run's join, with
whatever the log says of the invite. A given secret or code gives way only if the folder saw it replaced, and all those are kept. The stored
secret and the one before it go to the core as other places to look. Only a log binds a folder to a call.

Letting the given code always win was the first idea. It would lock out a forgotten member under a supervisor, whose command line has an old
code while its folder has the current one. So replaced codes are remembered like secrets.

A folder with no log keeps its header if the call and the identity are the same, because that may hold a vote.

**Tests.** The first five in `tests/console/test_state_folders.py`.

**Cost.** The profile grows by up to 64 bytes with each kick or replacement. A crash in the moment between a rename's join and the profile's
write leaves the old name as the default.
