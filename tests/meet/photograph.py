"""Takes the README's picture of a meeting: `python3 -m tests.meet.photograph FILE`."""

import sys
import tempfile
import time
from pathlib import Path

from harness import Call, ImpairedNetwork
from harness.meet import Attendee, small_camera, wait_until_all_meet

PICTURES = {
    "ada": "gradients=s=640x360:r=30:speed=0.05:seed=3", "bo": "mandelbrot=s=640x360:r=30",
    "cy": "testsrc2=640x360:30", "di": "smptehdbars=640x360:30",
    "eli": "life=s=64x36:r=30:life_color=#f5b84b:death_color=#1e2129,scale=640:360:flags=neighbor",
}


def photograph(path: Path) -> None:
    with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder,
          ImpairedNetwork() as network, Call(Path(folder), network) as call):
        everyone = [Attendee(call, name, small_camera(call.folder, picture))
                    for name, picture in PICTURES.items()]
        wait_until_all_meet(everyone)
        ada, bo, cy, *_ = everyone
        for member in everyone:
            if member is not bo:
                member.browser.press("#microphone")
        cy.browser.press("#text", "Can everyone see bo?")
        ada.wait_for("#log .chat .from", "cy")
        ada.browser.press("#text", "Yes, and there is no server in between.")
        time.sleep(5)
        ada.browser.evaluate("document.activeElement.blur()")
        ada.browser.photograph(path)


if __name__ == "__main__":
    photograph(Path(sys.argv[1]))
