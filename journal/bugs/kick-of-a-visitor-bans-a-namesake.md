# A kick of a visitor bans an earlier namesake

**Found by** a test from outside, of the door and the invite.

**How it showed.** `admit Sam` and then `kick Sam` banned a Sam who had left, and the visitor came in. Nor could the admission be taken back.

**Cause.** Names were looked up among members and former members, but not in the lobby.

**Fix.** A visitor, waiting or admitted, comes before a name's earlier holders. The order falls on it if it has joined by then, and is otherwise refused. `turn_away` works until the join.

**Cost.** Someone who has left cannot be banned by name while a namesake waits.

**Tests.** `NamesakeInTheLobby.*`.
