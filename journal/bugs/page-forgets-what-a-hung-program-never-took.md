# Mic off, pressed while the program hung, was undone by a reload or a restart

**Found by** independent testing of the meeting page in Chromium, with the program stopped by a signal.

**How it showed.** The page released the microphone and said "Mic off". After a reload, or a kill and a new run, the
microphone was live. Lines that had shown as waiting were gone.

**Cause.** The page queued its requests in memory, and a new page did whatever the program remembered.

**Fix.** The browser remembers off as well, until its user presses on, and where the two differ the device is off. That is a
cookie, because `localStorage` belongs to a port, and the next run has another. If the program goes without having answered, the
page says that only this browser knows.

Chat, orders and Leave are written to `sessionStorage` until they are answered. The program says how far it had come with each
of the last 16 pages, and takes nothing from a replaced one, so a reload sends exactly the rest. After a new run nobody knows, and
a line is given back to its writer.

**Tests.** `test_a_reload_loses_nothing_that_a_paused_program_never_took` and
`test_off_outlasts_a_program_that_hung_and_is_not_said_once_it_is_on`.

**Cost.** A device that was left off is off in the next call under that name too. Other servers on 127.0.0.1 are sent the cookie,
and so the name. Lines that a hung program never took are still lost if the tab is closed.

**A bug of this fix.** Independent testing found that the page never started in a browser that is set to keep no site data, where
`sessionStorage` throws. It now does without, and says that nothing remembers a switch that the program never took.
`test_the_page_works_in_a_browser_that_keeps_no_site_data` shows it.
