# Snapshots, and who keeps the old entries

## The problem
A newcomer fetched the whole log before it could vote or chat. Fifteen of them shared the host's uplink, so with
2,000 lines none had a seat when the host left 3 s later, and the call ended. Every peer also held the log in memory.

Two promises pull against an ordinary Raft snapshot. A newcomer starts no later than its own join, and a member that
returns with its folder skips no index.

## The options
| option | verdict |
| --- | --- |
| Send a snapshot to whoever is far behind, as Raft does | A returning member would skip indexes |
| Snapshot the ledger when a newcomer asks | Its own join is in the snapshot by then |
| Offer a snapshot that trails by 16 to 32 kB, and pin it when the join is applied | Kept. Every peer pins, so the host may change meanwhile, and the newcomer sees the last of the chat |
| Drop old entries from the disk | Nobody can bound how far back a returning member is |
| Keep them only where they were written | They leave with the founders, which is the very case that failed |
| Every newcomer fetches them in the background | 60 copies over home uplinks, for an event that is rare |
| Voters fetch them, newest first, after all other answers | Kept. Five copies, and the members who left last are covered first |

If nobody has the entries, the returning member stops and says so. Carrying on from a snapshot would be kinder, but it
would break the promise in silence.

## Details that mattered
- The snapshot that a restart begins from trails by 128 to 256 kB. An application that was slow to read its events
  before a crash would otherwise miss those that its peer had already folded in.
- A folder that holds nothing passes for a newcomer's. Members without a seat write every 2 s, so one that was killed
  early could have printed events and then skipped some. A peer now applies nothing before its first write is on disk.
- A peer used to apply the past in one step, once it had its own join, so that no old mute acted on live media. That needs
  the whole backlog in memory. We first hid the roster, mutes included, until the join. The search then found media
  delivered after its `mute` had been printed, in 2 of 300 calls. Mutes now bind as they are applied.
- Letting any restarted peer catch up from any other undid three tests of old disks: a host whose disk had been set
  back filled it from its companion, and then looked intact. A peer that is not yet let in now compares logs only while a
  host is reported.

## Results
Seconds until a peer has the roster, with 790 kB of log, uplinks of 10 Mbit/s and a round trip of 42 ms, at 0 / 20% loss. One
seed for each cell, and three for the last.

| | newcomer | returning member |
| --- | --- | --- |
| The host pushes a paced backlog (dbdda38) | 1.3 / 2.0 | 1.3 / 1.9 |
| Snapshot; answers of 50 ms and up to 48 datagrams | 0.3 / 0.6 | 2.0 / 3.3 |
| Answers of 80 ms and up to 96 (chosen) | the same | 1.6 / 2.7 |

Behind a downlink of 1 Mbit/s, half of it taken by media, a returning member needs 15 to 21 s whatever the length of an answer, from
50 ms to 2 s. The window must follow what arrived: while it waited for each answer's last datagram, which a full queue drops, it never shrank.

A returning member is slower than it was, since the link is idle for a round trip between answers. In return any member can serve
it, with no state beyond one question. All 15 newcomers of the first paragraph now go on under a new host.
