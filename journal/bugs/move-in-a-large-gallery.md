# A planned move lost video in a gallery of over 35 cameras

**Found by** independent testing of the gallery.

**How it showed.** A viewer of 44 cameras lost packets of the same few at every move, on a network that lost nothing,
and their encoders were asked for keyframes.

**Cause.** A child tells its new parent where it is in each stream. That list was cut off at 600 bytes, and a stream takes
about 17. The parent took the rest for pictures that the child did not have, and waited for keyframes.

**Fix.** The list may fill a message, 1,500 bytes, which holds the 49 tiles that a viewer can ask for in two lanes each.
Only the streams' names may make it that long. The maps of holes still stop at 600 bytes, so that a lossy path does not
split every request in two.

**A relay** carries up to 88 cameras for its children, and was still cut off at about 65 layered ones. A shorter encoding would not hold six lanes of each, so a commit now comes in up to four
pages, and the feed opens once all are there.

**A booking or a rescue** still sent only the first page, so such a relay lost frames of the rest when its parent died. All three asks now share the pages, and one place gathers them.
The first page to come takes the slot, and the grant waits for the last, so that the child goes on repeating them quickly.

**Tests.** `ALargeGallery.LosesNoFrameInAPlannedMove` and `ARelayOfManyLayeredCameras`. Without the pages its rescue lost 11 of 887 packets, and its booking 8 of 1,364.

**Cost.** Above about 50 layered cameras a request goes as two datagrams, and is lost nearly twice as often. Every booking and rescue has two more bytes.
