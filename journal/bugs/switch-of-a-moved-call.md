# After an upgrade, a microphone that was off in a moved call was on

**Found by** independent testing of the new file of switches, with folders of 0.3.0.

**How it showed.** 0.3.0 had moved a call to `call-ID`, where its user then switched the microphone off. After the upgrade she opened the
folder's other call first, and was then live in the moved one.

**Cause.** The file of switches is written at the first start, and then overrules every copy. It was derived only from the copies of the
call that was being opened.

**Fix.** It is derived from all copies. A switch is on only if it is on in each, and a copy that cannot be read counts as off.

**What failed.** All calls of such a folder still shared one file, so two that ran at once overwrote each other's switches. Each copy now
has its own, and is on only where the outer folder is too. The first fix also opened every `call-*` folder, which put a database into
a user's `call-notes`. Only a folder that has one counts.

**Test.** `test_a_switch_that_is_off_in_the_copy_of_another_call_stays_off` and `test_two_calls_of_one_folder_keep_their_own_switches`.

**Cost.** Once, at the upgrade, a device may be off that was on in this call. A warning says so.
