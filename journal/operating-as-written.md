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

## After the server took over TLS

The whole test did not finish, twice. On a machine that others kept full, each emulated server had half a core, and installing certbot outlasted the limit of ten minutes for a step. That limit is now 40 minutes.
From a clean checkout the target also lacked the program `impair`, which it now builds.

A shorter run on one emulated machine passed with a self-signed certificate in place of certbot's. It covered the package, the unit, HTTPS, a backup, a restore, the upgrade to the made-up next release and
finalising. No thread had a capability, and systemd rated the unit's exposure at 1.5. That machine had no `openssl`, which showed that a pipe in the step for tokens hid a failure.
certbot, Caddy, coturn and promtool passed outside the emulated machines. Three servers under the real systemd remain to be run again.

In the first runs, the upgrade installed the same version again, the certificates were Caddy's own, and coturn was only seen to start. `make soak-pages` has calls through coturn.
