# Some names could not join with a grant

**Found by** a test from outside.

**How it showed.** A name that ended in a space was refused as another name. A name of 40 Cyrillic letters made a grant that was too long, with the manual's own example.

**Cause.** The program trimmed the name and then compared it with the grant's. PyJWT writes six bytes for each letter outside ASCII.

**Fix.** A member joins under the grant's own spelling if the two differ only by spaces at their ends. The manual's example writes UTF-8, and the refusal of a long grant says what to change. The limit of 720 bytes stays, since a join must fit in one datagram.

**Tests.** `test_a_name_may_end_in_a_space`, and `test_the_manuals_grant_admits_a_long_name_in_any_script`, which runs the example.

**Cost.** A backend that copied the earlier example still makes such grants.
