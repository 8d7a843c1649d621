# An order by account was taken for one by name

**Found by** a test from outside.

**How it showed.** `unmute --account sam` also freed an absent member who was named "sam". A promotion of an absent account let it join under a name that a present member had taken, but for its capitals.

**Cause.** The ledger and the host compared the order's text with names, whatever it stood for. A moderator's own name was never checked.

**Fix.** Under the latest rules an account matches no name. Under earlier ones the author gives such an order by name. Only a member who is present or seated keeps its name unchecked.

**Tests.** `test_an_unmute_by_account_frees_nobody_of_that_name` and `test_a_promotion_in_her_absence_…`.

**Cost.** None.
