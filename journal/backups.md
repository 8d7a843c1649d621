# Backups of a running server, and going on alone

**The problem.** A backup needed the server stopped, because only the server may open its store. The operator then had to remember `--restore`. A copy is usually noticed by its file's birth time, but one that is written over the store keeps that time.

## Making the copy

| option | why not |
| --- | --- |
| SQLite's backup API or `VACUUM INTO`, in the server, to the operator's folder | The packaged unit can write only to its own folder. |
| The same into its own folder, for the command to move | It needs room for a second store just when a disk is filling, and leaves an unscrubbed copy after a crash. |
| The server holds a read open, and the command copies the files | The copy has free pages and a journal, with whatever erased text they still hold. |
| **The server reads its rows in one transaction, and sends them through its socket** | Chosen. The command writes a new store with its own permissions. The same two functions copy a stopped server. |

These were reasoned, and only the choice was built.

A store of 46 MB with 2,000 live calls and 2,000 writes a second was copied in 0.23 to 0.39 s, in three runs of the development build on three shared cores. A write's p99 was 28 ms in the seven seconds around those, and 34 ms before them, so the backups were lost in the machine's noise. None of 207,458 stored entries was lost.

The purge of erased text truncates the write-ahead log, and for that SQLite waits up to 10 s for readers, on the thread that commits. So purges are skipped during a backup, and the server gives up on a caller that takes nothing for a minute.

## The mark

The mark is a fact inside `keeper.db`, so it survives however the file is copied. It takes the place of the file's identity, so 0.5.1 also takes the file for a copy.

The first plan was to write the file that `--restore` leaves. That is wrong for three servers: one that started on its backup beside two healthy partners would make every call reopen. So a lone server takes the mark as a restore, and one of three takes it as a copy that must catch up.

The backup has an empty `keeper.db-wal`. Without it, copying the backup over a killed server's folder would leave that server's journal for SQLite to apply to the wrong file.

## What a backup refuses

An operator restores the latest backup, and prunes the older ones. So a copy that is useless must not be called a backup. Following the manual on real processes showed four faults in the first version.

| what happened | what changed |
| --- | --- |
| A store with one flipped bit, on which the server refused to start, was backed up without a word. The restored server refused it too. | The command checks each blob's checksum, and counts the rows. It does so in its own process, so the server pays nothing. |
| An emptied server that had yet to catch up gave a backup with no calls. | A store that is marked as distrusted is refused. Refusing every server that does not serve was rejected, since the survivor of three is then the one most worth copying. |
| The backup of a server that had gone on alone lacked its former key. After a restore, its two former partners came back and served the old history. | The former key is copied too. |
| The manual said to move backups to another machine. Its restore then moved the live folder away, found nothing to copy, and started an empty server with a new key. | The commands copy first, and stop the server only if that has worked. |

A server reads an idle call's rows only when someone asks for them. So one damaged row can now stop its backups before the server itself notices. That was preferred to backups that all hold the same damage.

## Going on alone

One of three that was restored alone kept the key. Members took it for their keeper, were told that it had forgotten, and reopened, while the other two went on out of its reach. It now refuses to start under that key. Members ignore another key until a moderator reopens there.

Making the new key automatically was rejected. The manual's restore gives no `--servers`, so a forgotten option would silently replace a key that three servers share.

Deleting the code that stops the former partners was rejected too, though the new key cannot speak to them. If they come back, absent members would go on with the old history there. So the operator renames the old key and does not delete it, and the server uses it only to hear those two and dismiss them.
