# SIGILL on an emulated processor with AES and no SSE4.1

**Found by** independent testing under qemu, and left over from [an earlier fix](avx-switched-off.md).

**How it showed.** Under `qemu-x86_64 -cpu kvm64,+aes` the program died at its first key. So does `openssl speed -evp aes-256-gcm`.

**Cause.** OpenSSL's AES-GCM takes AES instructions to imply later ones than that model has. No processor was made like that, but an emulator enforces it.

**Fix.** On such a processor, OpenSSL's generic GCM is given its AES one block at a time.

**Rejected.** `OPENSSL_ia32cap` works, but is read before `main`, so a library cannot set it.

**Test.** `test_a_guest_joins_and_chats[kvm64,+aes]`, whose host seals in the usual way.

**Cost.** Sealing is slower on a virtual machine that reports that model, even where the real processor would have run the other code. Not measured.
