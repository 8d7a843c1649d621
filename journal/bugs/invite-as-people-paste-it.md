# An invite was refused as people paste it

**Found by** the project's own list of limits, and then independent testing of the commands.

**How it showed.** With a full stop after it, in brackets, from a quoted mail, with a capital or with typeset hyphens, it
was "damaged" or "not an invite".

**Cause.** Only spaces and a few kinds of quote were taken off.

**Fix.** The text is reduced to the characters that an invite can hold, with typeset dashes turned back. From each prefix,
the checksum shows at which word the invite ends. Two different invites in one text are refused, since a quoted mail may
hold a replaced one.

**What failed, or was rejected.** Once words before an invite were passed over, `--name Kaiser Wilhelm INVITE` joined as
"Kaiser": "Wilhelm" contains the prefix, and was taken for the first piece. An existing test caught it. The command now
tries the last possible beginning first.

The first version also found an invite in the middle of a word, and so took one that was pasted twice with nothing between. The
outside trial `pasted_invites` counts that as damage. An invite now begins where a word does.

**Test.** `Invite.IsFoundInWhatPeoplePasteAroundIt` and `Invite.OneOfTwoIsNotGuessed`.

**Cost.** None.

## Again, with an en dash

**How it showed.** One invite in 50 has two hyphens in a row. A forum set them as one en dash, and the invite was "damaged".
So was one that had been percent-encoded, hyphenated at a line's end, or copied from a PDF with a ligature in it.

**Cause.** Each dash was given one fixed reading, but an en dash stands for one hyphen in a word processor and for two in TeX.

**Fix.** `pasted_text` undoes percent-encoding, normalises to NFKC, and lists every reading of the dashes. The checksum picks the
right one. The invite's own fields now show where it ends, so each reading is decoded once, and not once for each later word.
A meeting's link avoids the problem: see [meeting-link](../meeting-link.md).

**Test.** `Invite.OpensHoweverItsHyphensWereTypeset` and `Invite.OpensThoughItWasPercentEncoded`, which failed before.

## Again, without two underscores

A chat program that takes two underscores for emphasis removes them from what it shows. When nothing else opens, every pair of places
in the invite's first word is now tried against the checksum. That is about 5,000 tries, so one damaged invite in a million is wrongly mended, and then
finds no call. Two pairs would need 4 million tries, which a checksum of 32 bits cannot tell apart safely, so that invite is still called damaged.

**Test.** `Invite.OpensThoughTwoUnderscoresWereTakenForEmphasis`.
