# Nobody could join a host that shared a machine with the rendezvous

**Found by** independent testing behind NATs.

**How it showed.** Debian gives a machine's own name 127.0.1.1. The host reached the rendezvous there, and guests were told
to call a loopback address.

**Cause.** The rendezvous lists a member where it sees it, and the member took that for its outside address. Its public
address was on its card, but local addresses were tried only behind one router.

**Fix.** A loopback entry from a rendezvous that is elsewhere stands for that rendezvous's address. A public address on a
card is always tried. Any other witness overrides one on the same machine.

**What failed, or was rejected.** Trying the card's public address alone does not help a cloud machine, whose public address
is mapped to it and on no interface.

**Test.** `test_a_host_on_the_rendezvous_machine_can_be_joined`, in both forms.

**Cost.** None.
