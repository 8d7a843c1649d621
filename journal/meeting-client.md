# A browser as the first real client

## The problem

Seeing one other person took five terminals and two ffmpeg commands, and nothing had ever played the
relay's media through a real jitter buffer. A browser has all that is missing, but speaks only WebRTC.

## How the page and the program are joined

| question | options | choice |
| --- | --- | --- |
| Three sizes of the camera | Simulcast with RIDs; three senders of one track | Three senders. Each has its own SSRC in the offer, so webrtcbin tells them apart with no header extension, and a keyframe request reaches one size only |
| Members who come and go | Renegotiate; a connection for each member; fixed places | Banks of six places, each bank a connection. Nothing is renegotiated, a call of 60 needs 10 connections and not 59, and a spare place is always ready |
| The browser's own bandwidth estimate | Send it congestion feedback; pin it | Pinned at 8 Mbit/s. It would measure loopback. The call's advice sets each encoder's rate |
| Events for the page | WebSocket; server-sent events; long polling | Long polling of one view. A reload is then the same request as any other |

Only the chosen options were built.

## What went wrong

- webrtcbin answers each line with one codec, whatever its preferences hold; ours came out as G.722 and
  H.264. It passes any payload type all the same, so the answer now repeats the offer's codecs.
- In a namespace with only loopback, Chromium mostly never finishes gathering candidates. One connection
  of two came up, which we first took for a fault in our answer. The tests give it an idle interface.

## What the library lacked

A client could not learn its own name when that came from the login or the state folder, nor a packet's
codec, which nothing in a call signals. `Call::name()` and the codec in each media event came from this.
