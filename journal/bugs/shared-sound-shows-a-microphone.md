# A shared tab's sound showed as an open microphone

A page mixes a shared tab's sound into its one audio stream. To let that through, the room switched the member's microphone on behind the user's back. So the others saw it as on, and a page that was closed during the share stored it as on.

**Fix.** The send gate has a switch of its own for the screen's sound. It opens the audio stream only while the screen is live, and is neither stored nor told to the others. A moderator's order for the microphone still ends it, so that button is now also offered for whoever is sharing.

**Tests.** `AScreensSoundPassesOnlyWithItsScreenAndIsNoMicrophone`, `ASharedTabIsHeardWithoutTheMicrophoneUntilItEndsOrIsMuted`, and `test_a_shared_tab_is_seen_and_heard_until_the_browser_ends_it` in a real browser.
