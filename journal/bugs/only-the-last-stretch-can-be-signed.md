# Only the log's last stretch could be signed

**Found by** a test from outside.

**Symptom.** After one order of the backend, or one line in the next meeting, a vote's signed minutes could not be had. `export` signed the later stretch, and exited with 0.

**Cause.** Any stretch with an event other than a join or a leave counted as the latest meeting, and no other could be asked for.

**Fix.** The default is the latest meeting in which something happened after a person had come. `export --meeting` and the SDK's `signedMinutes({ meeting })` take any other, and the page saves one file for each earlier meeting. Signing the whole folder in one file would have been simpler, but would hand every reader the chat of all earlier meetings.

**Tests.** `test_each_meeting_can_be_signed_and_an_order_after_it_is_no_meeting`, and `tests/pages/test_signed_minutes.py`.
