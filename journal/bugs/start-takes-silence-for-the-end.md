# `start` with no folder took a live call for ended (open in part)

**Found by** independent testing of the operator's tools, with several rendezvous, names and replaced invites.

**How it showed.** The founder runs `start` again while her call goes on, and gets a second one.

| when | cause | fix |
| --- | --- | --- |
| Of three rendezvous, only the one that does not hold the call answers | One empty server was proof | Every server must answer, and be empty |
| She gives another rendezvous than last time | Only the given ones were asked | The stored ones are asked too |
| A name stands for two servers | Only its first address was asked | All are. A family of which no address answers is left out, since it is nearly always the same server's |
| The invite was replaced dozens of times | Members ask under older secrets in turn, and `start` waited for two rounds | Both use the **beacon** too, a secret made from the call's id, which no replacement changes |
| It was replaced once, and packets are lost | Each of about four chances needed four datagrams in a row | Members repeat that question until a server says that nobody is calling, or has missed four tries. `start` waits twice as long once it has seen a loss |

## The same mistake elsewhere
A name with two servers hid the call from `join` as well, for ever: a peer keeps an address that answers, even if it lists nobody. A peer that has sought for 2 s now also asks at the name's other
addresses. Moving from one to the next instead was rejected: a dead one among them would keep a restarted host from ever hearing 4 s of answers.

**What is left.** An outage of both asking members that lasts all 4.5 s still hides a call whose invite was replaced. Only listing the call under a replaced invite could close that, and
that would tell whoever holds one when the call meets. The old folder stays, and `join` returns to it. A longer wait only moves the limit, and every new call would pay it. Never making a new call
while the folder's log shows others would tie a founder who left early to that call for good. `test_finds_a_call_with_a_new_invite_whose_members_are_cut_off` was expected to fail, and has passed since the keeper came (2e03ff98).

**Tried, and undone.** Each anchor of a call with a replaced invite kept a veil under the beacon. That test then passed. But in 4.5 s a stranger who held any earlier invite was shown 18 veils where it had been
shown none, and a server of 0.3.0 would give it the anchors' addresses. Replacing the invite is the only way to be rid of such a person, so that was the worse fault. It would also have covered only 25 s of an outage.

With no member awake, only a listing can answer, and it must be one that the founder's old folder finds and a kicked member's does not. No secret in the log can do that, since both hold the same log. A key for each pair of
founder and anchor could, but only while an anchor is someone whom she knew, and for 25 s. It would take a second room for each anchor, and a question for each member that she knew. That was not built.

**Tests.** `tests/network/test_two_servers.py`, `Beacon.*`, `CallLookup.NorDoesAnEmptyOneBesideOneThatIsSilent`, and in `TestStartWithNoFolder`, `test_looks_where_its_call_was_although_given_another_rendezvous` and `test_finds_its_call_after_many_replacements`.

**Cost.** While any of a call's rendezvous is silent, `start` returns to that call, and a new one needs a `--state-dir`. A call whose invite has been replaced asks one more question a round.

This ended when [the keeper was seated among members](../keepers-seat.md).
