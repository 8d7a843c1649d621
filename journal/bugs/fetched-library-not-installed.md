# An application built with FetchContent did not start once installed

**Found by** independent testing of packaging.

**Cause.** Inside another project the build stops before the install rules, so the shared library stayed in the build
folder.

**Fix.** It is installed with the application, without headers.

**Test.** `test_a_git_url_serves_fetch_content` now installs too.

**Cost.** None.
