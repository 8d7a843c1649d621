# Two sizes gave no picture if the keyframe was inside the parameter set

**Found by** independent testing with real encoders and players.

**How it showed.** Some IP cameras send the SPS, the PPS and the IDR picture as one unit of type 7. In one size that
played; in two, nobody saw anything.

**Cause.** A parameter set was taken as proof that keyframes would follow. The framer never found one, and dropped every
frame.

**Fix.** The parameter set only begins a trial. If the framer has found no keyframe in any size 2 s later, the smallest
goes out plain, until it does find one. This covers any reason, such as a missing PPS, where looking for start codes
would have covered one.

**Tests.** `LayeredInput.AKeyframeThatHidesInItsParameterSetGoesOutPlainUntilOneDoesNot`.

**Cost.** The keyframe that ends a failed trial has partly gone out plain, so those few packets are sent twice.
