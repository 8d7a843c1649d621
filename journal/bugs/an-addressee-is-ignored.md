# A request's addressee was ignored

**Found by** a test from outside.

**How it showed.** `order message TEXT --account X` sent the text to everyone, and `order transfer_host --account X` made someone else the host. The SDK stored a `chat` that had a `target` for everyone.

**Cause.** Only requests for the log were checked for a stray account, and only JSON lines for a stray target.

**Fix.** The peer refuses an account in any request that is not for the log, whichever interface it came by. A page's request is refused if it has a `target`, `to` or `account` that its verb has not read.

**Cost.** An application that passed such a field by mistake now gets a refusal.

**Tests.** `test_a_request_that_takes_no_account_is_refused_with_one` and `PagesRequest.*`.
