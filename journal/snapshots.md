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
RESULTS
