# A stage of CI did not wait for the SDK's package

**Found by** CI, in a fresh clone.

**Symptom.** `test_typescript_knows_the_package` found no package whenever the C++ build was quick. A run with earlier builds in place always passed.

**Cause.** A stage could name only one stage that it needed, and only one that had already ended. The package is built in another lane.

**Fix.** A stage names all that it needs, and waits for them in whichever lane they run. The tests in Python need every program that the Makefile lists. `make sanitize` by itself now builds those too.

**Test.** `tests/layout/test_stages.py`.
