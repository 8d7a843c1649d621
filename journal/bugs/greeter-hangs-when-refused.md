# The greeters hang if their greeting is refused

**Found by** a test from outside, of the library.

**How it showed.** Where only moderators may chat, the C example stayed in the call for good. The C++ one would never have heeded "bye".

**Cause.** They waited only for an acknowledgement.

**Fix.** Both end with the refusal's reason.

**Test.** `assert_both_greeters_work`, in the tests of packaging.

**Cost.** None.
