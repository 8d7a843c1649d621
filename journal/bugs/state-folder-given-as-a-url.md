# A state folder that was given as a `file:` URL escaped its lock

**Found by** independent testing of the commands.

**How it showed.** A second run, with the folder as a file manager copies it, deleted the live journal of the first. After a crash none of five acknowledged lines was left.

**Cause.** Our own code took the text for a relative path, and locked a new file there. Debian's SQLite took it for a URI, and opened the real database.

**Fix.** `Database` hands SQLite only absolute paths, which it never reads as a URI or as `:memory:`. `StateFolder` makes its path absolute once, so an application may change its
working folder. A path with `://` or a leading `~` brings a warning that says where the folder is.

**Test.** `Displaced.APathThatLooksLikeAUrlReachesNoOtherFolder`, which failed before.
