# The SDP file did not say that header extensions come in both forms

**Found by** reading the code.

**How it showed.** No player was seen to fail. A stream has the one-byte form where it can, and the two-byte form in a
packet that needs it.

**Cause.** RFC 8285 has `a=extmap-allow-mixed` for that, and the file did not have it.

**Fix.** A track with extensions has the attribute, and the manual says that forms may mix.

**Tests.** `Sdp.SaysThatExtensionsComeInBothForms`.

**Cost.** None.
