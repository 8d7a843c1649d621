# The operator's commands need fresh answers

Each command had its own idea of "serving" and of "done". They took whatever a partner had last said for its answer, and one thread ran them all. Now every command goes through `keeper::Command`, which states what it needs before it changes anything.

## How a server gets a fresh answer

| option | works beside 0.6.0 | wait | tells of connections |
| --- | --- | --- | --- |
| Sleep until a lost partner would show, as `finalise` did | Yes | 4 s | No |
| Wait until the partner's notices are known to date from after the command began | Yes | Up to 0.5 s, the period of `Follow` | No |
| A new question and its answer | No | One round trip | Yes |

The servers already keep the second figure, to second a host's lease. `suspend` and `finalise` use it, since both must work in the middle of an upgrade. `records --remove` also needs the third, and can wait until the upgrade is over. The first proves nothing about what the partner holds.

Another way was to put "in use" in every notice. But a notice is sent only when a record has a new row, and the call at risk is the one in which nobody writes.

## The order of suspensions

A suspension is a register that any server may write, so it follows the usual protocol for one: read a majority, and write a higher count to a majority. A command that fails in its read has changed nothing. One that fails in its write, because the link broke in between, may take effect later, and says so.

Ordering by the date was rejected, since a server's date may be wrong.

## A caller that hangs or goes

A deadline for the whole command would end the backup of a large store. A deadline in the command's own thread would never fire while that thread waits for a disk. So the thread that accepts callers also watches them. It tells a waiting caller that the server is at work, or ends the command once the disk has stalled. The caller's own timeout covers a server that is paused as a whole.

The options in this entry were weighed by reasoning. Only the chosen ones were built.
