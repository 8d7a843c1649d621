# After an upgrade, a microphone that was off in a moved call was on

**Found by** independent testing of the new file of switches, with folders of 0.3.0.

**How it showed.** 0.3.0 had moved a call to `call-ID`, where its user then switched the microphone off. After the upgrade she opened the
folder's other call first, and was then live in the moved one.

**Cause.** The file of switches is written at the first start, and then overrules every copy. It was derived only from the copies of the
call that was being opened.

**Fix.** It is derived from all copies. A switch is on only if it is on in each, and a copy that cannot be read counts as off.

**Test.** `test_a_switch_that_is_off_in_the_copy_of_another_call_stays_off`.

**Cost.** Once, at the upgrade, a device may be off that was on in this call. A warning says so.
