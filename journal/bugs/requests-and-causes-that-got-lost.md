# Requests with no answer, and causes that nobody saw

**Found by** independent testing of the JSON lines and the terminal.

**How it showed.** Chat that was cut in the middle of an emoji got an `error` with no id, so its sender waited for ever; so
did a deeply nested request. An id of 9007199254740993.0 came back rounded. Pasted tabs vanished, which glued cells
together. A refused join's cause was erased from the terminal. With the invite in the environment, a stray word was called a
bad invite.

**Cause.** The parser rejects a whole line for one bad string. The line editor dropped every control character. stderr is
written below the status line, and erased with it. The variable is read only if no word is given.

**Fix.** A faulty line is mended as far as is needed to read its id, and refused under it; if the id itself was touched, it
still gets an `error`. A fractional id must be under 2^53. Tabs are kept. On a terminal the cause is printed through the
screen. A word that cannot be an invite is named when the variable holds one.

**What failed, or was rejected.** Sending the mended text was rejected: the others would get something that nobody wrote.
Erasing the status line before writing to stderr would race, since each stream has its own thread.

**Test.** `tests/console/test_awkward_input.py`, `test_the_cause_of_a_refused_join_stays_on_the_screen` and
`LineEditor.NoControlKeyButTabLeavesAMark`, which all failed before. The last used to demand that a tab vanish.

**Cost.** None.
