# The meeting's link

A link must carry the whole invite to a browser without giving it to the server, and must get through mail and chat programs.

The invite goes in the fragment, which browsers do not send. The question was its alphabet.

| alphabet | letters, for one server and no code | what happens to it |
| --- | --- | --- |
| base64url, as in an invite | 88 | A typesetter joins `--`, Markdown eats `_x_`, and a linkifier drops a last `-` or `_`. One invite in 50 has `--` |
| base62 | about 88 | Safe from those, but it needs arithmetic on long numbers, and a change of case destroys it |
| base32 in small letters | 105 | Only letters and digits. Case does not matter, and any hyphen or underscore in it can be ignored |
| a short name that the server resolves | about 20 | The server would hold the call's secret, or a second secret would be needed |

We chose base32: nobody types a link, so 17 more letters cost little. The bytes are those of the invite, so one decoder reads both,
and the letter after the version says which alphabet follows. It is `b` and not `x`, since some blogs set `2x4` with a times sign.

`start` still prints `lh2-` invites, because scripts and stored profiles hold that form.

One wrong guess: we first accepted an invite that ran straight on into other letters, since its checksum holds. The documents count that
as a typing error, so it is still refused. A link is accepted, because a text field that drops line breaks joins it to the next word.
