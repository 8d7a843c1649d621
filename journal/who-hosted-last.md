# What a server's machine remembers

## The problem

Three faults had one cause: a server that has just started knew only what its disk said.

- A meeting reopens a lost call unasked if the server is back within 10 s. It could not know of a guest who had hosted in between. So [that guest's lines waited](losses-that-were-left.md) until the 10 s were over,
  with a false reason, and his join could still be lost. With three servers his lines could be lost too.
- A reopening that nobody forced left out a meeting of strangers, since nobody could name them.
- A lone server elected nobody for 4 s after each start, in case its disk had been set back. Two short restarts left call 2426 of `search --seed 770301` without a host for over 6 s.

## The visitor

The meeting and the new run of the server see the same whether or not a visitor came. So without a third witness, the visitor must wait exactly as long as the meeting may reopen unasked.

| option | verdict |
| --- | --- |
| Keep the wait, and give its true reason | Not built. The join can still be lost, and an answer takes 10 s. |
| Hold the join too | Not built. It is exact, but two visitors would not hear each other for 10 s. |
| Shorten both to 5 s | Not built. A scripted restore takes longer than that, so nearly every meeting would stop for a click. |
| **The machine notes each call's last host in its memory** | Chosen. The visitor waits for nothing, and a reopening waits for that host. |

The memory is the third witness. It outlasts the process and the disk, and a server that is back within 10 s has seldom rebooted. If it has, or if it runs in a new container, it says that it has watched for no time.
The meeting then does not reopen unasked, which is the cost: a moderator must press the button, and force it if a former member is absent.
The notes are filed under the server's key, so a server with a new key has none either, and its reopening waits for every former member however soon it is back.

The notes take one page for the whole server, so 112 calls have a place at once. The oldest note gives way, and a call without one is told when that note was written. [The first design](bugs/reopenings-displace-each-others-notes.md) failed on a busy server.

The note names a member, and not a term. A term would be satisfied by a log that has the visitor's first entry and none of his lines.

Two things failed in the stories. A host that had been cut off showed its old certificate to the empty server, and so became the last host again. A certificate of an earlier era or term now changes no note.
And we first let every stop of over 10 s end the watch, since the server may have run elsewhere meanwhile. That stopped a restored survivor whose second partner came two minutes later. One of three cannot move without its partners' knowledge, so only a lone server does that.

The bound of 10 s had been the time that a guest needs to stand in. The last host's log has any such order, so that reason is gone. A restore of three servers with a pause of 8 s took about 10 s on real processes, and reopened unasked in only some runs, before this change and after it.
The bound is now the 30 s after which a silence may end a meeting. A lone server's watch still ends with a stop of 10 s.

## A meeting of strangers

The note outlasts a stop of any length, so an unforced reopening also waits for a last host that its log has never heard of. It calls that person "an unknown guest".

After a reboot, or once another call has taken the place, nothing but the strangers' own folders shows that they exist. That is the case in which every holder is unknown, and `TwinStories.AReopenerCannotTell…` shows that the reopener and the server then get the same bytes either way.
Their events keep their indexes, and are set aside at their holders.

## The 4 s of a lone server

One of three already marks each commit in its machine's memory, to prove after a crash that its disk is whole. A lone server now does so too. With that proof it votes for a member of the running meeting as three servers do, after 1.5 s for the host to return.
A run passes the proof on only once its own 4 s are over, or two quick restarts would make an old disk look sound.

A candidate from outside the meeting still waits 4 s. It would wait as long anyway, so that members can go first, and the wait also covers a server that has been moved away and back without its folder.
A reopening still waits too, since a host's receipt may show that the reopener was kicked.

Call 2426 now passes. `ALoneServerThatRestartsFarAwayLetsANewcomerInWithinSixSeconds` still fails, since its round trip of 0.7 s leaves no time for an election. These are its joins on ten seeds:

| the call | the join takes |
| --- | --- |
| With no fault | 4.4 to 6.5 s |
| The host dies while three servers restart | 6.2 to 9.8 s |
| The host dies while a lone server restarts | 7.3 to 10.0 s |
| The same after a reboot, which is how every start was before | 7.3 to 11.2 s |
