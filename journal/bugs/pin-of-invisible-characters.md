# A pin of invisible characters ended the application

**Found by** independent testing of the library.

**How it showed.** `lh_watch` with a pin of a space and U+FEFF returned 0, and the process then aborted.

**Cause.** Pins are checked on the caller's thread and again on the library's. `trimmed` took a byte order mark off only
before it took spaces, so the first check left one and the second found an empty name. The library's thread caught only
`std::system_error`.

**Fix.** `trimmed` repeats until nothing changes. The thread catches every `std::exception`: a failed system call gives a
warning, and anything else ends the call with its cause, since the peer may be half changed.

**What failed, or was rejected.** Going on after any exception was rejected, because a half-changed peer could answer
wrongly.

**Test.** `Strain.APinOfInvisibleCharactersIsRefusedToItsCaller`, which aborted before, and
`Text.WhatIsTrimmedHasNothingMoreToTrim`. No test reaches the branch that ends the call, since no input is known that throws
there.

**Cost.** None.
