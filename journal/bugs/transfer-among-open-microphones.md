# A transfer among many open microphones stopped audio for over a second

**Found by** the project's benchmark of real processes. Independent testing traced it.

**How it showed.** With 30 to 50 open microphones on uplinks of 3 or 4 Mbit/s, `transfer_host` left gaps of up to 1,455 ms.

**Cause.** Both roots' uplinks filled with audio that nobody needed.

- A speaker without room for two copies of its video asks the old root to pass its upload on. That mark covered the
  audio too, though the speaker sends audio to both roots itself. So the old root uploaded every microphone again.
- The new root seats other silent microphones than the old one did, and sent 400 ms of each one's backlog to every
  child. So did each new parent, for every stream that the child had no place in.

**Fix.** A new kind of upload, `kUploadToShare`, asks for the video alone to be passed on. A backlog is sent from its
first speech, or else only its last three packets, unless the stream was already being carried. Silence also
[gives way](silence-crowds-out-the-talker.md) on an overdrawn uplink. That alone left a gap of 308 ms in one seed of three.

**Test.** `AudioFirst.ATransferAmongOpenMicrophonesLeavesNoLongGap`, with gaps of 350 to 1,420 ms before. On real processes,
one run each gave at most 136 ms with 30 members and 83 ms with 50.

**Cost.** One more kind of message on the wire. A new speaker is heard from 60 ms before its first loud packet, not 400.
