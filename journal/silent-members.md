# Finding any number of silent members in 2 s

The root hailed each overdue member nine times before it called that member silent, with four hails in each round of 40 ms.
So it could conclude about eleven members a second, and [30 deaths took 3.5 s](bugs/many-dead-look-present.md).
A member with no path to the root was [called silent before it could answer](bugs/far-member-is-called-silent.md).
Both came from the root asking each member by itself.

| option | verdict |
| --- | --- |
| Hail everyone who is overdue | 149 members need 1,341 datagrams in about a second. A root whose own link is failing finds everyone overdue, and would make that worse |
| Keep four hails a round, and conclude by time | Among 60 who are overdue each gets under one hail, so a living member that lost one report would be called silent |
| Everyone reports twice a second | Doubles a cost that every call pays all the time |
| Parents report on their children | A crowd's death takes the parents too |
| **Ask down the tree** | Chosen. One datagram for each child names all who are overdue, and only the living answer |

Only the last was built. The others were weighed on paper.

The root still begins with hails, since under loss a few members are always overdue and nearly all answer the first three.
After 120 ms and a round trip the member's id goes into the list that already flows down the tree, every 80 ms. After 480 ms and a round trip it is silent.
That is 120 ms later than before, to leave time for the way down and up. Relays now pass news on at once, where each used to wait for its next round.

The root sends at most 100 hails a second, and 12.5 lists to each child, whatever the number of deaths. A list has 8 bytes for each member in it.
When about 75 of 90 died in `SilentCrowd`, the root sent 333 datagrams in the 2 s, and every survivor had the whole list by then.

A member that is asked for answers up the tree until the root has answered a hail of its own. Merely hearing the root used to end that, which was wrong where a path is cut one way.
