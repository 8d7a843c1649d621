# H.264 units of an unspecified type took the video out of the SDP file

**Found by** independent testing with real encoders and players.

**How it showed.** A camera put a unit of type 31 before every fifth frame. The file lost its video three such units
after each keyframe, and the player got nothing meanwhile.

**Cause.** Any unit outside a list of types was evidence against H.264, and only a parameter set cleared that evidence.

**Fix.** Reserved and unspecified types are no evidence either way, also ahead of the first parameter set and within an
aggregate. A frame with such a unit and no slice still counts against H.264, so a change to another codec is noticed.
The start of each picture clears the doubts.

**Tests.** `Inspecting.UnitsThatDecodersPassOverDoNotCountAgainstH264`.

**Cost.** None found: `AnHourOfAnotherCodecNeverPassesForH264` passes unchanged.
