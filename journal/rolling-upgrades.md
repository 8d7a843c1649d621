# Upgrading while calls go on

## The problem

Every release up to 0.6.0 changed the wire, so all servers and members had to stop together. [Extensions](extensible-formats.md) let a
message gain a field, but four things were missing. Nobody said what it knew. A host always wrote its own newest rules. A server changed
its store's format as it opened it, so there was no way back. And while three servers were being replaced, a browser could get its
document from a new server and ask an old one for that document's files.

## One number

| option | for | against |
| --- | --- | --- |
| A set of feature bits | Features can be taken back one by one. | Each pair of bits is a combination to test, and an error cannot say what to install. |
| A level for each format: rules, store, page | Each rises only when it must. | There are three numbers to raise by hand, and a page changes in every release. |
| **The release's own number** | It is raised anyway, and can be shown to users and in metrics. | A patch release must be finalised too. |

We took the last. `rules_of` and `format_of` say what each release means for the log and the store, so a patch release locks nobody
out of a call. The number counts from 0.6.0, which therefore sends no bytes for it, apart from an empty list of extensions between servers.

## Who may raise a call's rules

The first plan was that the host uses the newest rules that everyone present knows. That is not enough. Someone who upgrades the
program before the operator upgrades the server would start a call alone, and raise its rules at once. The call's link leads to the
server's old page, so no tab could ever join. The same would happen to calls after an operator had gone back. So servers tell
members the release at which they were finalised, and that is a ceiling. `test_new_members_keep_to_the_rules_of_a_server_that_may_still_go_back` has the story.

A member that has only gone silent holds the rules down too. Otherwise a closed lid would lock an old program out of its own meeting.

We first put the release in each member's card. A `static_assert` refused it: with four IPv6 addresses a card already fills the
note that the rendezvous stores. The release now travels in the knock and in each reply to the host. That is better anyway, since a host in
a large call does not have every card.

## Which page a tab gets

The plan was that a newcomer who finds older tabs in a meeting loads their release's page, so that a meeting's tabs are all alike. We did not build that.

- Releases must be able to share a call in any case, because of programs and of apps that bundle the SDK. Pinning would be a second mechanism for the same job.
- A page learns who is there only after its user has pressed Join, since the preview tells the server of no meeting. It would have to reload in the middle of joining.
- The old page would have to open storage that the new one has just written.
- A meeting that is never empty would keep handing newcomers a page with known faults.

Instead, **all servers give out the finalised release's page.** Until the operator finalises, every tab of every meeting is therefore on one release,
whichever server it asks. An open tab is never made to reload, and its release's files stay available. After finalising, new tabs join old ones as programs do.
The package replaces the installed page, so each server keeps a copy of its own in its state folder.

## Testing a release that does not exist

| way | cost |
| --- | --- |
| A patch to the headers, and a second build of the program and the page | Some hundreds of objects for each |
| Options that make one program pretend to be newer | None, but the product would carry test code, and an old program would never meet bytes that it does not know |
| **Edit eight `.cpp` files, compile them with the build's own commands, and link them ahead of its libraries** | 24 CPU-seconds in the development build |

The price is that the made-up release cannot add a member to a struct. It writes its new field and kinds as numbers, which is the same on the wire.

## What it showed

The test upgrades one of three servers, takes it back, upgrades all three and finalises. It runs the guide's own commands, but waits 3 s where the guide waits a minute.
Meanwhile two new programs, an old program and an old Chromium tab each write five lines a second, and old and new programs keep joining.

| run, on three cores of a busy machine | writes | the slowest | joins | the slowest |
| --- | --- | --- | --- | --- |
| first | 304 | 0.52 s | 200 | 0.24 s |
| second, beside a build | 324 | 1.04 s | 30 | 0.74 s |
| third, with no tab, and one more stop of a server | 238 | 0.02 s | 38 | 0.13 s |

At first `finalise` went by what the partners had last said. A tester stopped a partner half a second before, and even took one back to the old release, and it
still succeeded. It now looks again after 4 s, which is longer than a partner that has stopped counts as heard. A partner that is taken back during the command itself exits, and says why.

A real 0.5.1 was told that it must upgrade in each way of meeting this release: by a new invite, in a call with a new member, and alone at a new server.

## Left open

- A later release can add an extension to a card only by leaving out a local address.
- A server that is installed afresh during an upgrade has no copy of the old page, and gives out the new one.
- In a call that is never without a silent member, the rules are never raised.
