# Edited minutes passed `verify`

**Found by** a test from outside.

**Symptom.** A chair lowered a vote's electorate and signed again, and `verify` printed a quorum beside the true fingerprint. Anyone could add a repeated key, or text after a NUL, which other programs then read in place of the signed text. A changed line of chat was noticed but not named.

**Cause.** The fingerprint covered only the question and the ballots. The digest is of the parsed line, and the parser kept the last of two keys and stopped at a NUL.

**Fix.** A vote that is closed under the rules of 0.6.1 has a fingerprint that covers its electorate. Under the earlier rules, members of 0.6.0 may be present, and all must be shown the same fingerprint. `verify` then says that the electorate is only the signer's word. A forger cannot pass a new vote off as an old one, since the fingerprint would differ from the one that everyone saw. Lines with a repeated key or a NUL are refused. The signature's line gains three bytes of the digest after each line, which name the first that changed. The signature itself is as before, so each release verifies the other's minutes, but for the new fingerprints.

**Tests.** `tests/owner/test_minutes.py`, and `test_its_signed_minutes_verify_and_can_be_signed_again` for the minutes of 0.6.0.
