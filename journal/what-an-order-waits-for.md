# What an order waits for

A member's requests must take effect in its order, but a mute must work at once, and an `end` must not void lines that people have read. In 0.6.0 every order passed everything, and everything passed an `end`. This had to be mended without changing a verdict, since a call may keep the rules of 0.6.0 for good.

## Decision

Obeying and storing are separate. Members hold and obey an order within half a second, whatever it waits for. Storing follows the rules at the top of `outbox.h`.

Each new wait could close a cycle, and these are the ones that we found:

| cycle | what breaks it |
| --- | --- |
| A kick waits for its author's hand, which is behind a line, which waits for the kick. | Only lines that were written after a kick was known wait for it, if a hand or a ballot is behind them. |
| A kick waits for a hand behind a limit on chat, which waits for lines that wait for the kick. | An order that passes a limit or an `end` takes along the requests that it may not pass. |
| An `end` waits for a shown line, which waits for that very `end`. | Such a line is not shown. |
| A limit waits for its author's later line. | A limit waits only for guests' lines. |
| An `end` waits for a line behind another moderator's limit, which is behind the `end`. | Every order may pass another moderator's `end`. |
| A closing waits for a ballot, which waits for a kick behind the closing. | A member reports only a ballot that it cast before it knew of the closing. That ballot passes its voter's own limit on chat. |
| An order waits for an author whose kick is behind it. | Nothing is left to such an author. |
| A new invite waits for a later order of another moderator. | An order waits only for those that its author knew of when giving it. |

## Options that were not built

| option | why not |
| --- | --- |
| The order names the number of the last request that it follows. | A request has no number while it is queued, and may still be refused without one. |
| A closing is never handed to the members, and its author waits a fixed time after an outage. | It would be lost if the chair left, and no fixed time covers a ballot behind 64 kB of chat. |
| New verdicts for late orders. | They would hold only once every member has been upgraded, and the leak needs a fix at the host anyway. |
