# One server revived a revoked token

**Found by** a test from outside.

**How it showed.** One of three servers had kept a revoked token, and that token then started calls on the whole group.

**Cause.** A token was asked for only while the server had no record of the call, and a partner's notice of its own vote made one.

**Fix.** A token is asked for until the record has a log. A moderator's receipt still stands in for it.

**Tests.** `Tokens.OneServerThatKeepsARevokedTokenStartsNoCall`.

**Cost.** A second attempt to start a call needs a token that is still valid.
