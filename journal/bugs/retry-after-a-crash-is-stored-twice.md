# A retry after a crash is stored twice

**Found by** a test from outside, of programs that use the JSON lines.

**How it showed.** A bot posted a vote, crashed, and sent the same line under the same id. The vote got two indexes.

**Cause.** `RequestBook` lives in memory, and the log knew a request only by its run and number.

**Fix.** An entry carries a token, which is a keyed hash of its request's id and content. A new run notes its member's tokens as it applies the log, and answers a retry with the first index. It offers nothing with a token until it has applied its own join, since an earlier run's entry can still come before that. A retry that already has a number goes into the log marked as one, and does nothing. Tokens are stored with the profile only when a snapshot is about to pass over their entries, so no request waits for the disk.

Many programs count their requests from 1 in each run, and a `mute_all` with id 1 must not be swallowed because an earlier run sent the same. So numbers match only until the count begins again. A run that leaves in good order, with its reader there and no answer `unknown`, drops the key, which frees every id.

| option | why not |
| --- | --- |
| A book in the folder, written before each request | Every request waits for the disk, and one that the crash cut off has no known fate. |
| Tokens in the ledger | Every snapshot grows by up to 80 kB for each program. |
| Holding the stored snapshot back | An archiver that asked once would replay a month after a crash. |
| Forgetting orders when their meeting ends | A retried `delete_chat` would wipe the next meeting. |

A refused request took no effect, so its retry in a later run is judged anew. Nothing can tell a retry of request 1 from a new count, so a late 0 or 1 also ends the retries of earlier numbers.

**Holes in that fix,** found by a check from outside and mended:

- A script that sent `leave` and exited passed for a crashed reader, so its ids were swallowed in every later meeting. A leave that was asked for now frees them, unless a signal asked for it after the reader had gone.
- A reader that crashed after an `end` had its ids freed already. That is now decided as the program exits.
- A count from 1 was noticed only in a run's first number.
- In an outage, a retried line was shown again as unsaved. It is now answered before anyone sees it.
- A retry could be refused though it had taken effect. Every refusal now looks first, and a run that never caught up says `unknown`.
- A retried `set_council` was acknowledged before it held. Without a token it undid a later one, so it now waits as the first did.
- After those, a line that was too long got `unknown`, which kept the ids for ever. It is refused first.

A second check found seven more:

- Four refusals did not go through the queue, so a retried `delete_chat` was refused though it had wiped the chat.
- A run that others had only vouched for refused a retry whose first entry was stored later. Until its own join it says `unknown`.
- A retried `set_council` was acknowledged whenever its wait ended. Such a change now counts as done only once it holds, which removed three special cases.
- A leave freed the ids although the reader never got the last answers. Keeping them for any backlog swallowed the next run's orders, so only an unwritten answer counts.
- A hand's raising was done again, and its lowering was not.
- A line that both runs had spread in an outage was called `lost`. Calling it `saved` at the retry's entry made readers skip the next line. An unsaved line now carries its token, and is `saved` before the first's event.
- An old copy of a folder used a series again, so a new request 1 was refused. A series is now random.

`move` and `transfer_host` are in no entry of their author, so a later run carries them out again. So it does with its own `hand` and `recording`, which end with a run.

Recorded calls found two more, both with a failing disk:

- A newcomer's folder held the key but no log or header, so the next run did not read its profile. It now does.
- A count's start was stored only when the count began. A run that makes a new key now stores its series with it.

**Open.** If a run follows a crash, its disk refuses writes as it counts anew, and it crashes too, a numbered retry is stored twice. Marking the count's start in the log instead was weighed: a crash that cut off the first entry would then swallow a request, which is worse.

**Test.** `tests/console/test_retries.py`.

**Cost.** 8 bytes for each entry whose request had an id. After a crash, such requests wait until the run has caught up.
