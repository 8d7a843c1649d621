# A restored copy made both partners distrust their sound disks

**Found by** the recorder, in `tests.outside --service 4 --seed 431872`. All three servers restarted within 2 s, one of them on an old copy of its folder.

**How it showed.** The call went on, but all three servers said for good that they had yet to catch up. So `records` and `finalise` were refused. The recorder's census drops that
refusal, and wrote down three empty stores. Nothing was lost. The upgrade that was under way had no part in it.

**Cause.** A disk notes how far it has seen each partner's journal go. A server that has just started distrusts its own disk if a partner has seen more than it holds. But a server
that has been refilled never gets its old rows back under their old numbers. Both partners had been refilled since the copy was taken, so the copy showed each a loss that had long been made good.
That left one copy and two distrusted disks, which rightly wait for the operator, since no original is among them.

Each of the 16 shards decides this for itself. One that has caught up before its partners report their distrust goes on, so a call can be served by servers that report that they are catching up.

The same seed failed again on 87c52bc2, and its record shows the second and third servers emptied in turn, and then the first on its copy from before both.

**Fix.** A disk notes the latest run of which it was found to lack something (`Meta::lost_through`). That run and earlier ones prove no further loss, and later runs are numbered above it.

**Not chosen.** To forgive every run before the last trusted one needs no word from the partners, but run numbers follow the date, so a lost run with a date ahead would still count.

**Tests.** Three of `StaleCopy.*` and `Copies.OneBadDiskAtATimeNeverStopsServersThatRestartTogether` failed before. The random tests had never marked an old disk as a copy, and with no copy among them, three distrusted disks refill each other.

**Cost.** If the lost run had a date ahead, the partners cannot expose a second loss within the very run that caught up. That disk must still catch up before it answers, as after any reboot.

**Later.** A disk that was refilled under release 0.6.0 has no such note. So a start also forgives every run before the last one, if that one was trusted.
