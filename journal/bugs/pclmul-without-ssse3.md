# SIGILL on emulated processors with PCLMULQDQ or SSE4.1 and no SSSE3 (open)

**Found by** independent testing of [the fix for AES without SSE4.1](aes-without-sse4.md).

**Showed.** A peer dies of SIGILL as it starts under qemu's `kvm64,+aes,+pclmulqdq`, with or without `+sse4.1`, and `kvm64,+pclmulqdq`.

**Cause.** OpenSSL's hash takes PCLMULQDQ to imply SSSE3, in its generic GCM too. libsodium's BLAKE2b and ISA-L's CRC take SSE4.1 to imply it.
That holds for every processor that was made, and only a model that is put together by hand breaks it.

**Tried, and undone.** ec74801 made those three models run. It needed a GCM of the project's own, libsodium left uninitialised, and a
check of the processor before each CRC. `lanternhall-meet` was not covered, and with SSE4.2 and no SSSE3 the C library's own string functions
die. A hand-written cipher mode is a worse risk than a program that does not start on such a model. Adding `+ssse3` to the model avoids it.

**Test.** `test_a_guest_joins_and_chats` on those three models, each expected to fail.
