# Testing the operator's page as it is written

## The problem

The package held no service, and nothing had ever run the rendezvous under systemd's restrictions. Earlier, two bugs had shown only in
hardened services, because those hide netlink and `/proc/net`. A page of commands that nobody runs goes stale in the same way.

## Options

| option | outcome |
| --- | --- |
| `systemd-analyze verify` and `security` alone | They read the unit, and cannot tell whether the program survives it |
| A container | Not tried. It needs root and the host's cgroups, and several restrictions are skipped inside one |
| **Three emulated Debian machines**, which run the page's own code blocks over ssh | Chosen. It took 15 minutes on busy cores, so it is part of `make soak` and not of CI |

The service has a fixed user, and not `DynamicUser`. An operator must copy a key into its folder and run `--restore` there, and with a
dynamic user those files would belong to root. The package does not restart the service on an upgrade, since unattended upgrades
could then stop all three servers at once.

## What it showed

One meeting, with a Chromium tab that came in through Caddy, went through a backup, a restore, growth to three servers, a
replaced server, a rolling restart and the loss of a second machine. It broke no promise. systemd rates the unit's exposure at 1.2 of 10.

The first run failed: no server could find its place in `--servers`. The unit forbids netlink, so the program learns its address from the
default route, and our machines had none. Real servers have one. A server that is reached at another address needs `--position`.

We expected trouble from `127.0.1.1`, which Debian gives a machine's own name, and the machines now have that. The test passed with it.

The upgrade installs the same version again, the certificates are Caddy's own, and coturn is only seen to start. `make soak-pages` has calls through coturn.
