# A service ended a live meeting, and kept an ended one's chat open

**Found by** tests from outside.

**How it showed.** An archiver and the server were cut off from the members for 45 s. The archiver became the host and dropped everyone, which voided an open vote. In another call, everyone left during an outage. The archiver vouched for the chair when she restarted, so the old meeting went on, and a newcomer read its chat. A last person who restarted as a service kept the chat open in the same way.

**Cause.** A service counted as a witness like any member. To a host, people who are out of reach look like people who have gone.

**Fix.** `RollCall` makes a service that hosts drop nobody while it hears no person. It closes the backlog after 30 s, and ends the meeting only when that is needed and nobody answers. A sleeper says in its answer that it was away. A run that restarts in an outage has stayed only if a person vouches for it, and keeps the backlog open only if that person has not restarted too. A member that changes between person and service leaves first.

**Cost.** If the last people crash while a service hosts, their leaves and the meeting's end are logged up to six hours late, and the next person's join takes about 2 s longer. The six hours of a mute begin again if that service restarts before the meeting has ended. A service's mute or limit still ends a meeting that has been out of its reach for 30 s, since it could not otherwise hold for the next one. After such an outage, newcomers get no earlier chat. What a service writes into an unattended meeting is not shown to the next one, and a limit that ends such a meeting gets its author's later requests refused. At first a visitor's admission lapsed in the same way, so a visitor now has the roll called before it is listed.

**Tests.** `stories/unattended_meetings_test.cpp`.
