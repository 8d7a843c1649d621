# SIGILL on an emulated processor with AES and no SSE4.1

**Found by** independent testing under qemu, and left over from [an earlier fix](avx-switched-off.md).

**How it showed.** Under `qemu-x86_64 -cpu kvm64,+aes` the program died at its first key. So does `openssl speed -evp aes-256-gcm`.

**Cause.** OpenSSL's AES-GCM takes AES instructions to imply later ones than that model has. No processor was made like that, but an emulator enforces it.

**Fix.** On such a processor, OpenSSL's generic GCM is given its AES one block at a time.

**Rejected.** `OPENSSL_ia32cap` works, but is read before `main`, so a library cannot set it.

**Test.** `test_a_guest_joins_and_chats[kvm64,+aes]`, whose host seals in the usual way.

**Cost.** Sealing is slower on a virtual machine that reports that model, even where the real processor would have run the other code. Not measured.

**Later.** Independent testing found two more such models. OpenSSL's hash takes PCLMULQDQ to imply SSSE3, in its generic GCM too, and libsodium's BLAKE2b and ISA-L's CRC take SSE4.1 to imply it.
One test, `libraries_can_choose_their_code`, now decides for all of them. The fallback does its own counting and hashing, and `BlockwiseGcm.AgreesWithTheUsualOne*` compares it with the usual cipher at every
length. libsodium and the CRC stay on their portable code. The test has those models and `kvm64,+pclmulqdq`, and all three failed before.

**Left.** `lanternhall-meet` initialises libsodium itself, so it still needs SSSE3 beside SSE4.1. With SSE4.2 and no SSSE3, the C library's own string functions die.
