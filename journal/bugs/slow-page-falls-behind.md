# A slow page fell behind without bound

The Worker posted a whole view for every event, and the page drew each one. At 15 events a second, a page with a starved main thread was 50 s behind the log, and still said that it was connected. Its own requests waited behind the same queue.

**Fix.** The Worker posts a view only when the page has taken the last. A view carries every line since the one before, so none is skipped. A timer in the page was not tried: it would bound the rate of drawing, but not the queue.

**Test.** `ASlowPageSkipsViewsButNoLine`.
