# How a server knows how long a call has had no host

In 0.5.1 this count decided who read a meeting's chat and when its mutes ended, so it had to be right in both directions. It used five signs: heartbeats, the partners' lists of live meetings, the
boot clock, and the dates of the server, the last host, its guests and the asker. An outsider's fast clock could still end a meeting, and a host's could revive one.

## Decision

The count no longer [decides who reads](meeting-boundary.md), and is made of running time alone. A server gives two answers, and each errs to its safe side.

| answer | used for | after a stop that the boot clock could not time |
| --- | --- | --- |
| `host_silence` | Under 30 s, a restarted member counts as having stayed. From 30 s, the next host begins a meeting. | It is a day, so the chat is withheld. |
| `is_dormant` | If a quorum says that it has run for six hours with no host, mutes and limits end. | The stop counts for nothing, so the orders stand. |

A heartbeat still counts from when it was sent, by the server's uptime that it echoes, since it may have lain in a frozen server's socket. A row is written when a host begins to be heard and
when it has been silent for 12 s. That was 3 s, which an idle host that writes every 5 s would have passed at every turn.

Servers no longer tell each other of hosts. A working host reaches a quorum, so one of any two servers has heard it. The lists cost about 15 bytes a second for each live meeting and partner, and made reads wait for up to a second.

## Tried

| option | result |
| --- | --- |
| No rows at all, counting only from the server's start | Not built. A restart before the weekly meeting would have kept last week's mutes. |
| A row every ten minutes | Not built. The six hours would be right, but a reload beside a restarting server could not be timed. |
| Believing a restored server that says six hours | Found by reading. Its backup may be seven hours old though the meeting ran until a minute ago, so only a server that has lost nothing is believed. |
| In 0.5.1: the asker's date against the server's and the host's | A guest whose clock was a minute fast ended the meeting at a restart of a second. |
| In 0.5.1: a host whose clock leapt asked whether the servers and all members had leapt alike | A laptop that ran everything kept its chat open through 15 minutes of sleep, and a freeze from which one member woke 2 s early ended the meeting. |

## What it costs

If two of three servers lose their disks in turn, or the machine of a lone one reboots, while every member restarts too, the minutes show two meetings, and latecomers get no earlier chat.
