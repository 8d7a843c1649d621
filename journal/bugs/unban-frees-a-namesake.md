# An unban behind a waiting kick freed an earlier namesake

**Found by** a test from outside.

**How it showed.** A pest called Bo was banned. Another Bo was later kicked by mistake, and the chair took that back before the kick was stored. The pest was unbanned, and the other Bo stayed banned.

**Cause.** The unban was aimed by the stored ledger, which showed only the pest as banned.

**Fix.** An unban is aimed by the ledger as it will be once the waiting orders are stored. That replaces a special case for a kick that a neighbour holds.

**Cost.** One copy of the ledger for each unban.

**Test.** `AnUnbanBehindAKick` in `stories/late_orders_test.cpp`.
