# One change of scene took the picture from newcomers under intra refresh

**Found by** independent testing with real encoders and players.

**How it showed.** A camera in two sizes used x264's intra refresh, so it went out plain. A light was switched on, x264
made one IDR picture, and nobody who joined later got any video.

**Cause.** One IDR picture after a recovery point marked the stream for good as one that has keyframes.

**Fix.** Two recovery points with no IDR picture between them always mean intra refresh, and it takes three IDR pictures
with no such pair to end that. The framer follows H.264 while it goes out plain, so the return to sizes begins with a
whole keyframe.

**Tests.** `LayeredInput.IntraRefreshStaysPlainThroughAChangeOfSceneButNotThroughRegularKeyframes`.

**Cost.** An encoder that refreshes gradually and also makes an IDR picture now and then, or on request, stays in its
smallest size.
