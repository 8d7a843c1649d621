# A proof of a grant for the servers

In a call that demands grants, the servers still give the log to a former member whose grant has ended, and all but its chat to anyone with the link. Such a person can also host the empty call. This release stops that only in the person's own program, so altered software and release 0.6.0 still get through. **None of the designs below was built,** and their sizes are counted, not measured. Two tests in `tests/keeper/withholding_test.cpp` are expected to fail until one is.

| design | what stands in its way |
| --- | --- |
| Show the servers the grant | They would learn names and accounts, which they must not. An Ed25519 signature can be checked only against the whole message, so no part of a grant can be shown alone. |
| The servers give a former member no later text until a host has admitted it again | In an empty call that member is the host, and admits itself. An honest one would have to read the log twice, first without text. |
| A member who is present vouches for a reader | Nobody is present in an empty call. |
| The backend also signs a pass, with only the call, the device and the expiry | It would work. A server knows the owner's id, so a pass needs the owner's key, a date and a signature, or about 105 bytes in a client's credentials. |

The pass cannot be the default in a release that must keep existing backends working. Each of them would have to sign a second token, and the SDK, the frame, the library and the command line would each need a way to take it. A server could demand passes only once the owner had said that its backend signs them. A host also reconnects to the servers long after its grant has expired, so its receipt would have to stand in for the pass, with a bound of its own. That is a new feature with a new order, and so it is left for a release that may add one.
