# A replaced invite admitted a stranger through a sleeper

**Found by** independent testing of invites on real processes.

**How it showed.** A member slept for 5 s while the invite was replaced. A stranger with the old invite met it as it woke, and got media, all chat and the new invite.

**Cause.** The secret was checked only when a link was made, by whichever member made it. The sleeper passed the stranger's knock on, and the host asked only for the code of
the last kick.

**Fix.** Every knock shows a hash of the knocker's key under its secret. Once the log has replaced the secret, the host asks that of anyone who has never been a member, and
lets no such knock in while a replacement is uncommitted. Other members now treat strangers after a replacement as they do after a kick: no cards, media or relaying.

**Rejected.** Renewing the kick's code with each replacement. That takes three entries, between which members would announce an invite with the new secret and the old code.
It would also leave open every call whose stored log already ends in a replacement. The secret is in the log anyway, and changes in one entry.

**Test.** `ReplacedInvite.AdmitsNoStrangerThroughAMemberThatSlept`.

**Cost.** 32 bytes in each knock.
