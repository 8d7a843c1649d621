# A page that was open as its server grew to three could not host

**Found by** reading the code.

**How it showed.** The page reached only its first server, which is no quorum. A meeting of such pages stored nothing until one reloaded.

**Cause.** The page's security policy named one server, and its peer had room for one.

**Fix.** A page connects to the new servers when it is next welcomed. A lone server therefore lets the member's Worker, which has a policy of its own, connect to any name. The three also accept a page that came from one of their `--urls`.

A first fix allowed only names under the page's own, but to the whole page. With other names it still had to reload.

**Tests.** `TabsOfALoneServer.FollowItsGrowthToThreeAndOutliveIt` and `test_an_open_page_follows_its_server_to_partners_of_any_name`.

**Cost.** The policy no longer limits where that Worker connects. It could already reach anyone through WebRTC, and it still runs no script from elsewhere.
