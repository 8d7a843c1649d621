# One refusal locks a moderator's link out of a browser

**Found by** independent testing in Chromium, in every run.

**How it showed.** In a new browser, a moderator first tried the ordinary link, and was refused her name. Her own link was then refused too, since
the browser "was a guest under that name". If she began with her own link but mistyped her name, "Join again" led to the same place.

**Causes.** The page stored an identity for a run that was never let in, and would not replace it. It also replaced the link in the address
bar with the ordinary one before the call had let it in.

**Fix.** A moderator's link replaces a stored identity that has no log, and the address stays until the tab is in. The program never
replaces an identity file, and asks for a new `--state-dir`.

**Tests.** `KeptMeeting.TakesAModeratorsLinkWhereSheWasRefusedButNotWhereAGuestWasLetIn` and `test_a_moderator_who_mistypes_her_name_keeps_her_link_until_she_is_in`.
