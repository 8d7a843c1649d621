# A host that reaches only the servers said `disconnected` late

The short run from outside cuts off everything that members send to the host. Once the servers were the default council, that host
heard nobody for 6.5 s and never said `disconnected`.

It cannot tell that from everyone else's death, so it rightly goes on hosting. The others replace it after about 3.5 s, and the 5 s
before `disconnected` were counted from there. `Status` now also counts them from when it last heard any member.

That still failed one run in 16, when the election took 5.2 s at 20% loss. But the keeper's probes tell the host much sooner that
others are alive and miss it, so it no longer waits to be replaced. None of 24 runs then failed.

A host that keeps a smaller part of the call still hears members, so that part says it after about 8 s. To mend that, a replaced
host would have to date its loss from when the others fell silent, and tell its part so. That is not built.
