# An added group had none of the first one's settings

**Found by** a reading of the guide.

**How it showed.** After the guide's "Add a group", anyone could start a call on the new servers. They also kept chat for ever, and had no webhook or TURN.

**Cause.** The guide copied no settings to the new machines.

**Fix.** It has a step for that.

**Tests.** `test_an_added_group_asks_for_the_first_groups_tokens`, which runs the guide's steps as they are written.

**Cost.** None.
