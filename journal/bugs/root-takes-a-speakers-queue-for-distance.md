# A root took a speaker's queue for distance

**Found by** the story `ChokedTalker`, once the release's number had added two bytes to some messages.

**Symptom.** The root of a pair said `disconnected` while its guest's speech came a second late. When the delay dipped just under a second, it said `connected`, and went on doing so.

**Cause.** Speech that is under a second old is excused if the map shows that the speaker is far, and the map's distances include queues. Only a queue on the way from the parent overruled the map, and a root has no parent.

**Fix.** For a root, the last hop is the one from the speaker.

**Left.** A member further down still cannot see a queue on the speaker's way up.
