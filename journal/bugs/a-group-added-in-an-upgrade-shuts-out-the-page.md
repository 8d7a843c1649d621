# A group that was added during an upgrade shut out the page

**Found by** a test from outside.

**How it showed.** The group that served the page was upgraded but not finalised. A new group's calls then took the new rules, and the old page told every visitor to upgrade.

**Cause.** Three empty servers finalised themselves, as if they served their own page.

**Fix.** They do so only if the page's name and port lead to one of them, or nowhere. The guide has a step that finalises an added group. To ask the page for its release would have spared that step, but needs a request that release 0.6.0 cannot answer and a way to repeat it.

**Tests.** `test_only_the_group_that_serves_the_page_finalises_itself`.

**Cost.** An added group keeps the rules of 0.6.0 until it is finalised. So does a new first group behind a load balancer. Its log and a metric say so.
