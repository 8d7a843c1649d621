# A talker's audio stood in its own modem's queue (open)

**Found by** the stories of [a talker's chat on a thin uplink](chat-never-leaves-a-thin-uplink.md).

**How it showed.** A talker sends 128 kbit/s of audio on an uplink of 150, behind a second of queue. None of it is in time, for as long as it talks, and everyone says `connected`.

**Cause.** Audio and control kept a pace of 300 kbit/s, whatever had been measured. A trial could drain the queue, and the pace then filled it again.

**Tried, and undone.** In 8c1efdf `LeastPace` lowered that pace on strong evidence only: a second of excess behind a queue that already makes audio late, or two convictions of audio itself in 5 s. Audio that has
waited 100 ms is then dropped, and the backup root gets none. Audio in time, once it has settled, with a second of queue:

| audio, uplink in kbit/s | before | after |
| --- | --- | --- |
| 128, 150 | 0 | about 0.8 |
| 64, 80, in a call of two | 0 | about 0.55 |
| 32, 64 | 0 | about 0.65 |
| 64, 128, in a call of six | 0.54 | 0.55 |
| 32, 128, in a call of six, with a camera | 0.90 | 0.89 |

**What failed.** The lower pace alone left 10 to 30% in time. The backlog moved from the modem to the sender, which dropped audio only at its deadline, so all of it went at the last moment.
Judging by the mean excess of a second also took hold where a trial had just ended that excess, and cost the last row 4 points.

It did not mend two seconds of queue, which took over 6 s to notice and drain. On 80 kbit/s in a call of six, receipts may come from only one member at a time, so that the queue is never placed.

**Why it was undone.** The usual pace returned only 3 to 24 s after a cap had ended. Independent testing let a 5 Mbit/s line dip to 40 kbit/s for 3 s in every 12. Of the speech between the dips, on a whole and idle line,
80%, 60% and then 40% arrived, where all had before. Over the whole run 49% was in time, against 81%. Each new dip passed for the peer's own relapse. Dips are far commoner than a line that is too thin for audio.
A test of the return after a cap had failed, and was made easier: that was the warning. A fix must measure that the line is back, as with a train.

**Test.** `KnownIssue.AudioThatFillsItsTalkersUplinkIsInTime`, an expected failure. Listeners [now say so](late-speech-passes-for-connected.md).
