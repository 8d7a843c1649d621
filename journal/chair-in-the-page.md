# The chair, the minutes and the recording in the page

An organiser who tried 0.4.0 had no door, no queue of hands and no record, and could see only 10 of 59 others. The log now has those
orders. This is how the page came to use them.

## What is decided where

The room, in C++, decides who may press what, the words of each event, the minutes' files, and whether the call has been told of a recording.
So a tab and `lanternhall-meet` cannot differ. The room stops with the call, but a chair wants the minutes just after she has ended the
meeting. The last view therefore carries the files.

The call's reasons are written for operators. Rewording them would have taken facts from those readers, and giving each a code would have touched
some sixty places. The room instead knows the eighteen that a guest can act on by a phrase of each, passes on those that are plain already, and
puts one general sentence for the rest. The original stays under Details. If a reason is reworded, its notice becomes general, but not wrong.

## Pages of the gallery

A page could have been a list of pins, but a pin comes at its best: sixteen would ask for 22 Mbit/s where their smallest sizes take 2.2.
So a viewer can now name the cameras that fill its tiles. The pages follow the list of people, since an order by who talked last would move
people between pages while one looks for them.

## A shared tab's sound

A second audio stream would have needed a place among the eight who are heard, and changes to the wire. The page mixes the tab into
its one stream instead, and the room holds the audio switch open while either source is on. The others then see "microphone on", and a moderator's mute
stops both. The first test heard only silence, because the tests' Chromium ran with `--mute-audio`, which also mutes what a tab's capture gets.

## Recording

| option | verdict |
| --- | --- |
| `MediaRecorder`, with its parts in memory | 570 MB an hour, all lost in a crash |
| The same into a file that the user picks | Only Chromium has the picker, and the file is written only when it is closed |
| The same with each part in IndexedDB | Chosen. It works in both browsers, and a killed browser's recording plays |
| WebCodecs and a muxer of our own | Not tried. It would give the file an index, which the chosen one lacks |

Storing each part did not bound the memory at first. With noise at a raised bitrate, Chromium grew from 446 to 797 MB while it recorded about 360 MB. The likely
cause is that its garbage collector does not count a Blob's bytes, and so never ran. Each part now passes through a buffer, which it does count. It then went from
494 to 482 MB while it recorded about 120 MB. Each is one run, and Firefox's memory was not measured.

A hidden page's timers slow down, so a Worker paces the frames, and the page goes on asking for the stage's cameras while it is hidden.
The recorder runs only while the log says that it does. A member who is dropped loses that notice, so it pauses, and the room announces it again.

## The meeting of twelve

`tests/pages/soak_chair.py` was run three times on 32 cores that builds and other tests already filled, with a load average of 140 to 270. Chromium
runs its Workers at nice 5, so they got little. With twelve cameras and microphones on, the call went through 111 terms in eight minutes, and the script stuck after the lobby.
The script was then changed so that only four send. Those two runs had 28 and 39 terms, and were stopped for time after the first kill and after the second.
No step failed in them, but they do not show that the whole meeting works, nor whether only the machine was at fault.
