# A thin listener lost the talker to silent microphones

**Found by** independent testing of audio on thin links.

**How it showed.** Nine microphones are open, and one member talks. A listener on 500 kbit/s, enough for that voice six
times over, got about 70% of it in time.

**Cause.** The root carries eight senders even if seven are silent, and each takes 66 kbit/s on the wire. Audio never
waits for a downlink, so all eight overflowed it alike.

**Fix.** A feed that is short of room carries only those who have talked in the last half second. It is short if all
audio would take over three quarters of the path's limit, or if it loses packets while congested. Silence also gives way
while the sender's own uplink is overdrawn by audio.

Dropping silence at the root would have been simpler, but on ample links every packet is promised to arrive.

**Test.** `AudioFirst.AThinListenerHearsTheTalkerAmongOpenMicrophones`: 0.68 to 0.81 before, and over 0.98 now.

**Cost.** Such a listener, and anyone below it, does not get the others' background noise. Its player sees that as loss.
