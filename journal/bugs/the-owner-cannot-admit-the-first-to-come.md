# The owner could not admit the first to come

**Found by** a test from outside.

**How it showed.** With nobody inside, `order admit` always said that nobody of that name was waiting.

**Cause.** The errand asked as soon as it was the host, before the visitor had knocked at it. Once that was mended, the order was stored and the visitor still waited, because the errand left before it could join, and the servers know nothing of admissions.

**Fix.** An errand whose answer to a visitor is refused stays for one round of knocks, and asks again whenever the lobby changes. After an admission it stays until the visitor has joined, for up to 5 s.

**Cost.** A mistyped name is refused after 5 s.

**Tests.** `test_the_owner_admits_the_first_to_come` and `test_the_owner_turns_the_first_to_come_away`.
