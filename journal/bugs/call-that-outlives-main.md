# A `Call` in a global read freed memory at exit

**Found by** independent testing of the library, under valgrind.

**How it showed.** While the call left in its destructor, its thread read the table of usual header extensions, which had
been destroyed.

**Cause.** Statics inside functions are made at first use, after the application's global, and so are destroyed before it.
The same held for the cipher suites and for OpenSSL's cipher, and OpenSSL cleans itself up at exit.

**Fix.** Those statics are `Lasting`, and never destroyed. OpenSSL is started without its handler at exit, unless the
application started it first.

**Test.** `AfterMainDeathTest.SharedTablesAreStillThere` uses them from an exit handler that runs after theirs would. It
failed before.

**Cost.** None.
