# The page answered 403 on port 80

**Cause.** The check against DNS rebinding wanted the port in `Host`, and browsers leave out the default one.

**Fix.** On port 80 the bare name is the program's own too.

**Test.** `test_on_port_80_it_answers_a_browser_that_names_no_port`.
