# Letting messages and entries gain fields

## The problem

Every release so far has changed the wire, and has had to stop all servers and members at once. The stored formats had grown by
accident. A log entry had a byte of flags at its end for "additions", and all eight flags were taken. Only joins and orders could have
even those, because a line of chat must end in its text, which the keeper cuts off to erase it. The ledger's snapshot asked
`in.remaining() > 0` at eight places to learn which release had written it, and the log's header told a date from a list by its length.
Five changes to the log were about to be made side by side, and each needed new fields.

## Options

| option | for | against |
| --- | --- | --- |
| Protocol Buffers or FlatBuffers | They are well kept, and solve this very problem. | Stored entries are hashed and signed in today's encoding, which would have to stay beside the new one. Neither promises one encoding for one value, and signatures here cover a struct that is encoded again. |
| Only trailing fields, read while bytes remain | It costs nothing on the wire. | It does not work for chat, nor for a struct in a list, such as a card. Two changes made side by side both want to be last, and no field can ever be retired. |
| A length before every struct | Everything can grow. | It changes the encoding of stored types, and costs a byte for each nested struct in every media header. |
| **A list of numbered extensions where a struct asks for one** | It costs one byte while empty, and nothing at the end of a message. Fields can be added in any order, and retired. | A struct in the middle of a message must ask for the list one release before it needs it. |

We took the last. It is the scheme of TLS's extensions and QUIC's transport parameters.

An entry's extensions stand in its head, before the text. The six bits for its kind had 39 of 64 values in use, so the value 63 now
says that a whole byte for the kind follows, and then the extensions. An entry with none is encoded exactly as before, so stored
signatures and hashes are untouched, and only entries that use an extension pay its two bytes of framing.

## What an earlier release does with an unknown extension

A host decodes a request, adds its time, and encodes it again. If it dropped what it did not know, the order's signature would fail
at every newer member. So `Entry` keeps unknown extensions as bytes. They are limited to 64, since an entry of any length could
otherwise overflow the buffer in which the host encodes it.

Skipping is right only for fields that change no verdict. Anything else needs new `Rules`.

## A wrong guess

We first let the snapshot's list of extensions be missing, like that of a message. A test that cuts the last byte off a snapshot then
passed the damaged snapshot as whole, since that byte was the empty list. Stored data names its own version, so there the list is required.

That mended one place, and a fuzzer later found the kind. A card that was cut off before its empty list was accepted, and was one byte
longer when it was written again. No buffer of the product was that tight, but a message that filled its datagram and was passed on
would have ended the member. Giving the fuzzer a larger buffer would have hidden that. Now `extensions` always needs its list, and
`trailing_extensions` leaves an empty one out in both directions.

## What came next

[Rolling upgrades](rolling-upgrades.md) tells how sides say what they know, and how two releases are tested together.
