# A record of the whole service, from outside

## The problem

The recorder in `tests/outside` knew one group of servers, one release, and no accounts. Grants, votes, groups, TURN and rolling upgrades each had their author's tests, but nothing had made them fail together under load. Its pages also imported the page's modules from a path that 0.6.0 no longer serves.

## What was chosen

One further kind of call, `service`, has all of these at once. The alternative was one kind for each feature. That is easier to read, but the authors' own tests already do that, and the untried cases are the combinations.

- A backend owns the call and signs grants. It serves a small application on the SDK from another origin, since the stock page takes no grant. In half of the calls grants are optional, and one tab is then the stock page, so that a page from the servers also goes through the upgrade.
- A tab's answers are taken from the SDK's promises. The earlier driver assumed that the page numbers its requests as the recorder does.
- The steps of the upgrade are faults like any other, so they overlap with crashes, cuts and lost disks. An operator is told not to do that, but it may cost only time.
- The recorder only writes down what it did and saw. Each check has planted faults in `test_service_judge.py`.

## What it found

The first run used the same release as its "next" one, by mistake. The three checks of the upgrade all failed, as they should.

The second run found a fault that no test had met. A Chromium tab that had stored an entry of over 64 kB could never join that call again, and said that its program could not be loaded. The page committed a read-only transaction, and Chromium then reports its completion before a large value has been read. Release 0.5.1 fails in the same way. It took a tab that lived through three minutes of load and was then restarted. Our first guess was the made-up release, since the tab had just been upgraded. The recorder now keeps the browser's console, which named the line.

It also found that a program which answers a mute with `devices` before the mute is stored was switched off again at its next start.

## What misled us

Two of these calls on three cores starved the tab that needs TURN, which then stayed behind for minutes. The same plan passed alone. A call needs the two cores that the manual names.

One call had an `unmute` acknowledged at an index from minutes before, and its target stayed muted. The recorder had numbered each run's requests from `r1`, and a restarted member had repeated both the id and the content of an earlier run's request. The manual calls that a retry, so the answer was right. Ids now name their run.
