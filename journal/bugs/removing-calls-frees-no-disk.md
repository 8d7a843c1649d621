# Removing calls freed no disk

**Found by** a test from outside, of full disks.

**How it showed.** A server with no calls left still refused new ones for want of room.

**Cause.** A row that is replaced by a shorter one leaves its page in use, and SQLite never shortens a file unasked.

**Fix.** Erasing deletes the row first, so that pages merge, and free pages go back to the disk. Those that are still in the file count as room. In the case that showed it, the file went from 10.8 to 2.6 MB.

**Tests.** `ManyRows.GiveTheirRoomBackOnceErased`.

**Cost.** A store of 0.5.0 is rebuilt at the first start that has three times its size free.
