# A page that was open as its server grew to three could not host

**Found by** reading the code.

**How it showed.** The page reached only its first server, which is no quorum. A meeting of such pages stored nothing until one reloaded.

**Cause.** The page's security policy named one server, and its peer had room for one.

**Fix.** A lone server's policy allows WebSockets to names under the page's own, where the manual puts the three. A page connects to the new servers when it is next welcomed. If their names lie elsewhere, it is still told to reload.

**Tests.** `TabsOfALoneServer.FollowItsGrowthToThreeAndOutliveIt` and `test_a_lone_servers_page_may_reach_partners_under_its_name`.

**Cost.** That page may connect to any port of those names. It still runs no script from them.
