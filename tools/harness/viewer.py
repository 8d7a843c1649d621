"""What a meeting's page sends and plays, by its own statistics."""

from collections import Counter
from typing import Any

from .clock import wait_until

PATIENCE_S = 90


class Viewer:
    """For a member that has the page open."""

    name: str

    def evaluate(self, expression: str) -> Any:
        raise NotImplementedError

    def statistics(self, track: str, sender: str = "") -> Counter[str]:
        """The figures of what it receives from that sender, or else of what it sends."""
        return self.all_statistics().get((track, sender), Counter())

    def all_statistics(self) -> dict[tuple[str, str], Counter[str]]:
        rows = self.evaluate("window.lanternhallStatistics()")
        return {(row.pop("track"), row.pop("name")): Counter(row) for row in rows}

    def wait_to_get(self, sender: str, track: str = "camera", more: int = 15) -> None:
        """Waits for that many further frames to be decoded. One of audio lasts 20 ms."""

        def decoded() -> int:
            row = self.statistics(track, sender)
            samples = row["totalSamplesReceived"] - row["concealedSamples"]
            return row["framesDecoded"] + samples // 960

        enough = decoded() + more
        wait_until(lambda: decoded() >= enough, f"{sender}'s {track} at {self.name}", PATIENCE_S)

    def wait_to_hear(self, sender: str) -> None:
        """Waits for sound that is not silence."""
        enough = self.statistics("audio", sender)["totalAudioEnergy"] + 1e-7
        wait_until(lambda: self.statistics("audio", sender)["totalAudioEnergy"] > enough,
                   f"{sender}'s sound at {self.name}", PATIENCE_S)

    def wait_to_see(self, sender: str) -> None:
        """Waits for that member's tile to show two different pictures."""
        pixels = f"""(() => {{
          const shown = [...document.querySelectorAll(".tile :is(canvas, video:not(.own))")].find(
            (each) => each.parentNode.querySelector(".name").textContent === {sender!r});
          if (!(shown?.videoWidth ?? shown?.width)) return 0;
          const small = new OffscreenCanvas(32, 18).getContext("2d");
          small.drawImage(shown, 0, 0, 32, 18);
          return small.getImageData(0, 0, 32, 18).data.join();
        }})()"""
        seen = {0}

        def has_moved() -> bool:
            seen.add(self.evaluate(pixels))
            return len(seen) > 2

        wait_until(has_moved, f"{sender}'s picture on {self.name}'s screen", PATIENCE_S)
