# A member whose VPN came up was unheard until it was dropped

**How it showed.** The VPN's exit was a symmetric NAT, and the Wi-Fi stayed up under it. What the others sent to her home still arrived.

**Cause.** Hearing a member passed for having a path to it. So she was not alone, did not ask the rendezvous to introduce her, and hunted for no port.

**Fix.** Only an answer shows that a path works outward. A link whose probes have had none for 2 s does not count as direct for a hunt,
and a peer with only such links seeks the call at the rendezvous. A peer that is not told of the change, and hears everyone, would never
probe, so a greeting on a live link, which means that its sender is searching, now earns a probe.

**What failed.** At first only answers to probes counted. A talker whose uplink is full loses most probes, so it probed more and called the
rendezvous, on the link that had no room, and `ChokedTalker` failed. A receipt now counts as an answer too.

**Rejected.** Treating such a peer as alone. Each datagram that arrives ends that state, and restarts gossip and every retry.

**Tests.** `Reaching.AMemberWhoseVpnComesUpIsHeardAgainThoughItStillHearsItsOldPath`, with both kinds of exit, told and untold, and
`test_a_talker_whose_vpn_comes_up_beside_her_wifi_is_heard_again`.
