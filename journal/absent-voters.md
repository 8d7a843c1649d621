# When a silent voter loses its seat

## The problem
A voter that was silent for 650 ms lost its seat at once. A guest of three was offline for 2 s and
came back as the host died: the council was by then the host and the other guest, and the two who
were left could never elect. A one-way cut took five seats to three in the same way.

## The trade
Neither size is better in every case. With two of five absent, three seats survive one more loss
now, and five seats survive two once the absent return. Only the length of the absence tells which
is wanted, and that is known only afterwards.

| option | verdict |
| --- | --- |
| Shrink at once | An absence of seconds, which is common, and one death end the call |
| Never shrink | A call that dwindles by crashes ends when half of its old council has gone |
| Resume from a bare majority of disks, as a new history | Ends both, but loses acknowledged events to one old disk where none are lost today ([two-disks-of-three.md](two-disks-of-three.md)) |
| Replace at once, the newcomer first, and shrink only after the 30 s that drop a member | Kept |

The size is planned as if the absent were present, and the seats are then filled from those who are.
So a restart or a cut in one region cannot make three seats look better than five.

Two cases still take a seat early. A council of two tolerates no loss, so its host gives nothing up by
going on alone. And where a voter must leave and the rest would be no majority, the silent one goes first.

## The price
Deaths within 30 s of each other now add up where nobody can take the seats: three of five members,
or in a call of three one death and one restart. The call then has media, but no host until one of
the dead returns.

## A kicked third
Two voters name the third that they have just lost, and need its disk to resume. A kick waited for the seat to go,
but not for that name. While the vacancy waited for a recruit who had died, the name stayed, and a restart of
the host then ended the call: the third was banned. An outside run found it. A departure now waits for both.

The same run found a council of four with one dead seat, which tolerates nothing: two absent members had made the call
look large enough for five. Only those who are present or seated now count toward five.
