# The journal

One file for each design decision: the problem, the options with their numbers, what failed, and why we
chose. Figures here are of their day; the current ones are in [docs/](../docs).

[bugs/](bugs) has one file for each bug: who found it, how it showed, its cause, the fix, what failed, its test and its cost.
A title that ends in "(open)" is not fixed. Where a file there and one below disagree, the bug's is the later.

| subject | still stands | replaced, wholly or in part, by the first column |
| --- | --- | --- |
| Where to start | [promises-of-0.4.0](promises-of-0.4.0.md), [prior-art](prior-art.md), [baseline](baseline.md), [specifications](specifications.md), [browser-specifications](browser-specifications.md), [the-manual](the-manual.md), [cost-of-the-fixes](cost-of-the-fixes.md), [cost-of-0.5.1](cost-of-0.5.1.md), [last-checks](last-checks.md), [portable-session](portable-session.md) | [earlier-figures](earlier-figures.md), [figures-under-the-lease](figures-under-the-lease.md), [swarm-under-the-lease](swarm-under-the-lease.md) |
| Failover | [where-the-time-goes](where-the-time-goes.md), [where-a-death-goes](where-a-death-goes.md), [sound-first-at-a-change](sound-first-at-a-change.md), [a-pages-processor](a-pages-processor.md), [host-stays](host-stays.md), [stalls-and-turns](stalls-and-turns.md), [idle-calls](idle-calls.md), [missed-sound](missed-sound.md), [quick-and-calm](quick-and-calm.md), [one-place](one-place.md), [roots](roots.md), [standby](standby.md), [suspecting-a-parent](suspecting-a-parent.md), [picture-after-a-gap](picture-after-a-gap.md), [video-in-time](video-in-time.md), [video-that-waited](video-that-waited.md), [changes-taken-back](changes-taken-back.md), [crowds-of-pages](crowds-of-pages.md), [saying-disconnected](saying-disconnected.md) | [host-failover](host-failover.md), [host-lease](host-lease.md), [tree-and-host-change](tree-and-host-change.md) |
| Planned handoffs | [tabs-and-phones](tabs-and-phones.md), [datagrams-and-crowds](datagrams-and-crowds.md), [one-planner](one-planner.md), [handoff-model](handoff-model.md), [moving-to-a-slower-parent](moving-to-a-slower-parent.md), [moves-to-a-newcomer](moves-to-a-newcomer.md) | [choice-of-parent](choice-of-parent.md), [distant-successor](distant-successor.md), [few-seats](few-seats.md), [calls-of-phones](calls-of-phones.md), [late-audio](late-audio.md) |
| The council | [council-policies](council-policies.md), [servers-by-default](servers-by-default.md), [servers-at-scale](servers-at-scale.md), [gateway-and-tls](gateway-and-tls.md), [tabs-sockets](tabs-sockets.md), [load-of-tabs](load-of-tabs.md), [servers-across-machines](servers-across-machines.md), [keeper](keeper.md), [pledges](pledges.md), [reopening-without-guesses](reopening-without-guesses.md), [whom-a-reopening-cannot-see](whom-a-reopening-cannot-see.md), [reopening](reopening.md), [proven-time](proven-time.md), [backups](backups.md), [keepers-seat](keepers-seat.md), [control-log](control-log.md), [election-timers](election-timers.md), [absent-voters](absent-voters.md), [failure-domains](failure-domains.md), [council-size](council-size.md), [two-disks-of-three](two-disks-of-three.md), [stuck-disks-and-absences](stuck-disks-and-absences.md) | [what-a-server-believes](what-a-server-believes.md), [histories](histories.md), [second-copy](second-copy.md), [roll-call](roll-call.md), [elections-on-longer-paths](elections-on-longer-paths.md), [unsettled-council](unsettled-council.md) |
| Events and members | [the-door](the-door.md), [meeting-boundary](meeting-boundary.md), [who-is-current](who-is-current.md), [search-of-meetings](search-of-meetings.md), [keeping-order](keeping-order.md), [event-delivery](event-delivery.md), [snapshots](snapshots.md), [log-at-size](log-at-size.md), [kicks-and-names](kicks-and-names.md), [stand-ins](stand-ins.md), [undoing-orders](undoing-orders.md), [silent-members](silent-members.md), [call-view](call-view.md), [beyond-any-design](beyond-any-design.md), [orders-ahead-of-the-log](orders-ahead-of-the-log.md), [outages](outages.md), [unsaved-lines](unsaved-lines.md), [carried-orders](carried-orders.md), [blank-entries](blank-entries.md), [state-folder](state-folder.md) | |
| Media | [gallery](gallery.md), [thin-talkers](thin-talkers.md), [thin-uplinks](thin-uplinks.md), [thin-roots-at-a-change](thin-roots-at-a-change.md), [talker-first](talker-first.md), [noise-floor](noise-floor.md), [loss-repair](loss-repair.md), [packet-path](packet-path.md) | |
| The uplink | [one-uplink](one-uplink.md), [sustained-room](sustained-room.md), [control-and-thin-roots](control-and-thin-roots.md), [everyone-uploads](everyone-uploads.md), [stated-downlink](stated-downlink.md), [audio-under-bursts](audio-under-bursts.md), [overload-fixes-compared](overload-fixes-compared.md) | [uplink-estimation](uplink-estimation.md), [overloaded-relays](overloaded-relays.md), [pauses-and-round-trips](pauses-and-round-trips.md) |
| Paths and keys | [carriers-and-guests](carriers-and-guests.md), [few-links](few-links.md), [town-hall](town-hall.md), [crowds-of-tabs](crowds-of-tabs.md), [full-mesh](full-mesh.md), [handshake](handshake.md), [meeting-link](meeting-link.md), [nat-and-rendezvous](nat-and-rendezvous.md), [punching-plain-routers](punching-plain-routers.md), [wire-versions](wire-versions.md), [extensible-formats](extensible-formats.md), [rolling-upgrades](rolling-upgrades.md), [operators-tools](operators-tools.md), [port-hunts](port-hunts.md), [web-gateway](web-gateway.md) | |
| Applications | [tabs-as-members](tabs-as-members.md), [devices-and-browsers](devices-and-browsers.md), [cost-of-a-tab](cost-of-a-tab.md), [mixed-calls](mixed-calls.md), [browsers-at-size](browsers-at-size.md), [sixty-browsers](sixty-browsers.md), [one-page](one-page.md), [chair-in-the-page](chair-in-the-page.md), [minutes-from-the-log](minutes-from-the-log.md), [link-at-fault](link-at-fault.md), [playout](playout.md), [truthful-page](truthful-page.md), [reading-rtp](reading-rtp.md), [framing-at-the-input](framing-at-the-input.md), [one-splicer](one-splicer.md), [extensions-and-feedback](extensions-and-feedback.md), [real-media](real-media.md) | [meeting-client](meeting-client.md), [page-links](page-links.md) |
| Simulating | [simulator](simulator.md), [home-links](home-links.md), [picture-measures](picture-measures.md), [scenario-sweep](scenario-sweep.md), [swarm-across-machines](swarm-across-machines.md), [swarm-density](swarm-density.md), [swarm-turns-and-bundles](swarm-turns-and-bundles.md), [swarm-shared-servers](swarm-shared-servers.md), [fleet-rehearsals](fleet-rehearsals.md), [fleet-at-full-size](fleet-at-full-size.md), [partitions-end](partitions-end.md) | |
| Checking | [twin-stories](twin-stories.md), [random-search](random-search.md), [search-failures](search-failures.md), [checking-the-checker](checking-the-checker.md), [late-audio-is-no-media](late-audio-is-no-media.md), [checking-from-outside](checking-from-outside.md), [checking-0.6-from-outside](checking-0.6-from-outside.md), [fuzzing](fuzzing.md), [test-network](test-network.md), [ci-speed](ci-speed.md), [ci-on-a-busy-machine](ci-on-a-busy-machine.md), [operating-as-written](operating-as-written.md), [beside-existing-software](beside-existing-software.md) | |
