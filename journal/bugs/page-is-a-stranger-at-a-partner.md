# A page is a stranger at its server's partner

**Open.** Found by independent testing of pages on three servers, in every run.

**How it shows.** The server that served a guest's page dies, and her meeting goes on. If she now reloads, she must use a partner's host name, and there she is told
that her name is taken. She gets in under another name. A moderator keeps her rights only with her moderator's link.

**Cause.** A browser keeps storage for each origin, so at the partner she has a new identity, and the call keeps her name for the old one.

**What would mend it.** All three servers would have to serve the page under one host name. That has not been tried.
