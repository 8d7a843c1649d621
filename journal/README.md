# The journal

The journal says why Lanternhall is built as it is. Each file covers one design decision: the problem, the options that were tried with their figures, what failed, and the reason for the choice. Its figures date from the day of that decision. [The manual](../README.md#where-to-start) describes the present, and has [the current figures](../docs/performance.md).

## The twenty decisions that matter most

### Keeping media flowing

1. [Take each part of the tree from an earlier design](prior-art.md). No single design covers a tree that changes shape under loss and whose root can be replaced, so the parts come from several, such as Babel's rule against loops.
2. [The root needs no vote](roots.md). Media used to wait for an election and a lease. Events need agreement, but media needs only one parent and a fence, so the two roles were separated.
3. [Each child keeps a standby](standby.md). This entry compares a reserved slot, small pulses and flowing audio as ways of having a second parent ready.
4. [One planner chooses every parent](one-planner.md). Four planners had each grown a rule for every call that failed, and one cost function replaced them.
5. [Check crossed handoffs in a model](handoff-model.md). Random simulation seldom hits the races in which children compete for one slot, or move under each other at once.

### Fitting real networks and devices

6. [Each hop repairs its own losses](loss-repair.md). Resends alone and resends with parity were both built and measured at 20% loss.
7. [One pacer and one controller serve each uplink](one-uplink.md). Five separate budgets used to share an uplink, and overfilled it together.
8. [Send less picture before sending no picture](gallery.md). Video used to be all or nothing. Cameras now travel in lanes that each hop can leave out.
9. [A browser tab is a full member](tabs-as-members.md). It runs the same core as the program, and carries its datagrams in audio frames, because data channels stall under loss.
10. [Large calls keep few direct links](few-links.md). Every connection costs a tab memory and CPU, so most links stay closed until they are needed.

### Keeping events safe

11. [The servers store the log, but never lead](keeper.md). While the log lived only on members' disks, a meeting had to wait for whoever had left last, and a call of tabs could not outlive them.
12. [The servers are the default council](servers-by-default.md). This entry has the measurements against a council of members, and the faults that the change uncovered.
13. [Three servers give each other pledges](pledges.md). A server that starts cannot tell whether its disk is old, and pledges let it go on safely while another server is dead.
14. [A reopening waits, and its authority is proved](reopening-without-guesses.md). Two guesses were behind nearly all the ways in which a reopening lost events or gave the call to the wrong person.
15. [An order outlives its author](carried-orders.md). Members hold a moderator's signed orders during an outage, so that any later host can store them.

### Not guessing about time

16. [Chat, orders and devices each have their own rule for a meeting's end](meeting-boundary.md). One guess, that 30 s without a host ends a meeting, used to do three jobs, and erred unsafely in both directions.
17. [Chat ages only by proven time](proven-time.md). Any date may be wrong, and erased chat cannot be brought back.

### Running and checking it at scale

18. [Servers grow by groups of three](groups.md). Groups share nothing but the page, and a call stays in the group that its link names.
19. [Servers and members upgrade while calls go on](rolling-upgrades.md). Each side states its release, and nothing new is stored until the operator finalises the upgrade.
20. [The simulator plays one call at a time, with every byte](simulator.md). It runs the production core, and gives the same result on any number of threads.

For what limits the system today, read [where the time goes when 3,000 hosts die](where-the-time-goes.md), and [the same for calls of tabs and phones](where-a-death-goes.md).

## Bugs

[bugs/](bugs) has one file for each bug. It says how the bug was found, how it showed, its cause, the fix, what failed, its test and its cost. A title that ends in "(open)" is not fixed. Where a bug's file and an entry below disagree, the bug's file is the later one.

## All entries

| subject | entries that still stand | entries that later ones have replaced, wholly or in part |
| --- | --- | --- |
| The project as a whole | [promises-of-0.4.0](promises-of-0.4.0.md), [prior-art](prior-art.md), [baseline](baseline.md), [specifications](specifications.md), [browser-specifications](browser-specifications.md), [the-manual](the-manual.md), [four-paths](four-paths.md), [cost-of-the-fixes](cost-of-the-fixes.md), [cost-of-0.5.1](cost-of-0.5.1.md), [known-bugs-of-0.5.1](known-bugs-of-0.5.1.md), [size-of-the-log](size-of-the-log.md), [typed-reasons](typed-reasons.md), [last-checks](last-checks.md), [portable-session](portable-session.md) | [earlier-figures](earlier-figures.md), [figures-under-the-lease](figures-under-the-lease.md), [swarm-under-the-lease](swarm-under-the-lease.md) |
| Failover | [where-the-time-goes](where-the-time-goes.md), [where-a-death-goes](where-a-death-goes.md), [quicker-elections](quicker-elections.md), [sound-first-at-a-change](sound-first-at-a-change.md), [standing-in](standing-in.md), [two-roots-and-late-words](two-roots-and-late-words.md), [a-pages-processor](a-pages-processor.md), [host-stays](host-stays.md), [stalls-and-turns](stalls-and-turns.md), [idle-calls](idle-calls.md), [missed-sound](missed-sound.md), [quick-and-calm](quick-and-calm.md), [one-place](one-place.md), [roots](roots.md), [standby](standby.md), [a-relays-death](a-relays-death.md), [suspecting-a-parent](suspecting-a-parent.md), [picture-after-a-gap](picture-after-a-gap.md), [video-in-time](video-in-time.md), [video-that-waited](video-that-waited.md), [changes-taken-back](changes-taken-back.md), [crowds-of-pages](crowds-of-pages.md), [saying-disconnected](saying-disconnected.md) | [host-failover](host-failover.md), [host-lease](host-lease.md), [tree-and-host-change](tree-and-host-change.md) |
| Planned handoffs | [tabs-and-phones](tabs-and-phones.md), [datagrams-and-crowds](datagrams-and-crowds.md), [ushers](ushers.md), [fewer-connections](fewer-connections.md), [one-planner](one-planner.md), [handoff-model](handoff-model.md), [moving-to-a-slower-parent](moving-to-a-slower-parent.md), [moves-to-a-newcomer](moves-to-a-newcomer.md) | [choice-of-parent](choice-of-parent.md), [distant-successor](distant-successor.md), [few-seats](few-seats.md), [calls-of-phones](calls-of-phones.md), [late-audio](late-audio.md), [one-age-of-audio](one-age-of-audio.md), [planned-gaps](planned-gaps.md) |
| The council | [serving-on-proof](serving-on-proof.md), [commands-need-fresh-answers](commands-need-fresh-answers.md), [what-a-reopening-counts](what-a-reopening-counts.md), [council-policies](council-policies.md), [servers-by-default](servers-by-default.md), [servers-at-scale](servers-at-scale.md), [gateway-and-tls](gateway-and-tls.md), [overload-of-handshakes](overload-of-handshakes.md), [repeats-under-overload](repeats-under-overload.md), [tabs-sockets](tabs-sockets.md), [slow-tabs](slow-tabs.md), [load-of-tabs](load-of-tabs.md), [servers-across-machines](servers-across-machines.md), [keeper](keeper.md), [pledges](pledges.md), [reopening-without-guesses](reopening-without-guesses.md), [whom-a-reopening-cannot-see](whom-a-reopening-cannot-see.md), [reopening](reopening.md), [losses-that-were-left](losses-that-were-left.md), [who-hosted-last](who-hosted-last.md), [proven-time](proven-time.md), [backups](backups.md), [keepers-seat](keepers-seat.md), [control-log](control-log.md), [election-timers](election-timers.md), [absent-voters](absent-voters.md), [failure-domains](failure-domains.md), [council-size](council-size.md), [two-disks-of-three](two-disks-of-three.md), [stuck-disks-and-absences](stuck-disks-and-absences.md) | [what-a-server-believes](what-a-server-believes.md), [histories](histories.md), [second-copy](second-copy.md), [roll-call](roll-call.md), [elections-on-longer-paths](elections-on-longer-paths.md), [unsettled-council](unsettled-council.md) |
| Events and members | [a-person-in-the-ledger](a-person-in-the-ledger.md), [a-proof-of-a-grant-for-servers](a-proof-of-a-grant-for-servers.md), [what-an-order-waits-for](what-an-order-waits-for.md), [the-door](the-door.md), [meeting-boundary](meeting-boundary.md), [how-long-without-a-host](how-long-without-a-host.md), [who-is-current](who-is-current.md), [search-of-meetings](search-of-meetings.md), [keeping-order](keeping-order.md), [event-delivery](event-delivery.md), [snapshots](snapshots.md), [log-at-size](log-at-size.md), [kicks-and-names](kicks-and-names.md), [stand-ins](stand-ins.md), [undoing-orders](undoing-orders.md), [silent-members](silent-members.md), [call-view](call-view.md), [beyond-any-design](beyond-any-design.md), [orders-ahead-of-the-log](orders-ahead-of-the-log.md), [outages](outages.md), [unsaved-lines](unsaved-lines.md), [carried-orders](carried-orders.md), [blank-entries](blank-entries.md), [state-folder](state-folder.md) | |
| Media | [gallery](gallery.md), [thin-talkers](thin-talkers.md), [thin-uplinks](thin-uplinks.md), [thin-roots-at-a-change](thin-roots-at-a-change.md), [talker-first](talker-first.md), [bytes-and-late-packets](bytes-and-late-packets.md), [noise-floor](noise-floor.md), [loss-repair](loss-repair.md), [packet-path](packet-path.md) | |
| The uplink | [one-uplink](one-uplink.md), [sustained-room](sustained-room.md), [control-and-thin-roots](control-and-thin-roots.md), [everyone-uploads](everyone-uploads.md), [stated-downlink](stated-downlink.md), [audio-under-bursts](audio-under-bursts.md), [overload-fixes-compared](overload-fixes-compared.md) | [uplink-estimation](uplink-estimation.md), [overloaded-relays](overloaded-relays.md), [pauses-and-round-trips](pauses-and-round-trips.md) |
| Paths and keys | [carriers-and-guests](carriers-and-guests.md), [few-links](few-links.md), [town-hall](town-hall.md), [crowds-of-tabs](crowds-of-tabs.md), [full-mesh](full-mesh.md), [handshake](handshake.md), [meeting-link](meeting-link.md), [nat-and-rendezvous](nat-and-rendezvous.md), [punching-plain-routers](punching-plain-routers.md), [wire-versions](wire-versions.md), [extensible-formats](extensible-formats.md), [rolling-upgrades](rolling-upgrades.md), [groups](groups.md), [operators-tools](operators-tools.md), [port-hunts](port-hunts.md), [web-gateway](web-gateway.md) | |
| Applications | [a-layer-for-applications](a-layer-for-applications.md), [an-app-from-the-manual](an-app-from-the-manual.md), [tabs-as-members](tabs-as-members.md), [devices-and-browsers](devices-and-browsers.md), [cost-of-a-tab](cost-of-a-tab.md), [mixed-calls](mixed-calls.md), [browsers-at-size](browsers-at-size.md), [sixty-browsers](sixty-browsers.md), [one-page](one-page.md), [chair-in-the-page](chair-in-the-page.md), [minutes-from-the-log](minutes-from-the-log.md), [link-at-fault](link-at-fault.md), [playout](playout.md), [truthful-page](truthful-page.md), [reading-rtp](reading-rtp.md), [framing-at-the-input](framing-at-the-input.md), [one-splicer](one-splicer.md), [extensions-and-feedback](extensions-and-feedback.md), [real-media](real-media.md) | [meeting-client](meeting-client.md), [page-links](page-links.md) |
| Simulating | [simulator](simulator.md), [home-links](home-links.md), [picture-measures](picture-measures.md), [scenario-sweep](scenario-sweep.md), [swarm-across-machines](swarm-across-machines.md), [swarm-density](swarm-density.md), [swarm-turns-and-bundles](swarm-turns-and-bundles.md), [swarm-shared-servers](swarm-shared-servers.md), [fleet-rehearsals](fleet-rehearsals.md), [fleet-at-full-size](fleet-at-full-size.md), [partitions-end](partitions-end.md) | |
| Checking | [loosened-tests](loosened-tests.md), [twin-stories](twin-stories.md), [random-search](random-search.md), [search-failures](search-failures.md), [checking-the-checker](checking-the-checker.md), [late-audio-is-no-media](late-audio-is-no-media.md), [checking-from-outside](checking-from-outside.md), [checking-0.6-from-outside](checking-0.6-from-outside.md), [outside-record-of-the-service](outside-record-of-the-service.md), [fuzzing](fuzzing.md), [test-network](test-network.md), [ci-speed](ci-speed.md), [ci-on-a-busy-machine](ci-on-a-busy-machine.md), [operating-as-written](operating-as-written.md), [beside-existing-software](beside-existing-software.md) | |
