# Two docked laptops with container bridges never met

**How it showed.** Behind one router that does not hairpin, each laptop had three bridges, and the dock's interface was the newest.

**Cause.** A card has room for three local addresses, and took the first three that the kernel listed.

**Fix.** The addresses are ranked: the source of each default route, then other networks, then tunnels, and last the networks in
which this machine is host number 1, as it is for Docker, libvirt, LXD and VirtualBox. So the office network is still on the card when a
VPN has the default route, and the IPv6 address on it is the one that the machine really sends from.

**Rejected.** Asking `/sys` which interfaces are bridges: a machine's real network can be on a bridge too, and a sandbox may hide it.

**Test.** `test_docked_laptops_with_container_bridges_meet_behind_one_router`.
