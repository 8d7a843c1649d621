# A keeper of another version seems dead

**Found by** reading, when the keeper's protocol was first raised.

**How it showed.** A member would have said that the rendezvous does not answer.

**Cause.** The version was in the Hello's type, and a server dropped any other.

**Fix.** The Hello is the same in all versions, and the Welcome's type has the server's. A member says which side must upgrade. One of 0.5.0 cannot be taught that, and still says that a newer server does not answer.

**Test.** `test_a_keeper_of_another_version_is_named_as_such`.

**Cost.** None.
