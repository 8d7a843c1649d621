# A pin under another spelling of a name did nothing

**Found by** independent testing of `watch`, with an accent written as a character of its own.

**Cause.** Pins were looked up by their bytes, where orders and `keyframe` go by sight.

**Fix.** Pins and `/unpin` go by sight too.

**Test.** `Gallery.APinFindsANameHoweverItIsSpelt`.

**Cost.** A pin of somebody who is absent is compared with every name whenever the members change.
