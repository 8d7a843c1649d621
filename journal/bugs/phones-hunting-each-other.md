# Phones spent their mappings on each other

**Found by** independent testing behind NATs.

**How it showed.** With one rendezvous and one member on a home router, eleven phones took minutes to get in.

**Cause.** One witness cannot tell a peer its kind of NAT, so the waiting phones hunted each other in both directions. Each
such hunt costs 1,536 of a peer's 1,700 mappings, and cannot succeed.

**Fix.** A peer that does not know its kind hunts only for a member that is known to be behind a cone NAT, while one is
alive.

**Test.** `PortHunt.PhonesThatWaitForOneHomeSpendNothingOnEachOther`, which failed on four seeds of five before.

**Cost.** None.
