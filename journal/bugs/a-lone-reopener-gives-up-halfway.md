# A lone reopener gave up halfway

**Found by** `search --losses`.

**How it showed.** A forced reopening was refused with "another member hosts it", though nobody did. Asking again worked, unless the upload took over 30 s.

**Cause.** A run that has heard nobody on its roster for 30 s steps down, and does so again every 30 s. That also struck a reopener who was still uploading the log.

**Fix.** A winner that has yet to host stays in office if it had no meeting when it was elected.

**Cost.** None.

**Test.** `AReopenerWhoIsAlone.FinishesASlowUpload`.
