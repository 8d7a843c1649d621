"""The commands of docs/operating.md."""

import re

from harness import ROOT

# test_growing.py runs these, and follow_the_page.py all others.
GROWING = {"Copy the settings", "Start the new servers", "Copy the group's key",
           "List the group", "Give it new calls", "Copy the server", "Stop the old machine",
           "Start the new machine", "Finalise the group"}


def steps_in_manual() -> dict[str, str]:
    """By their headings."""
    return {section.partition("\n")[0]: "".join(commands)
            for section in re.split(r"^##+ ", (ROOT / "docs/operating.md").read_text(), flags=re.M)
            if (commands := re.findall(r"```sh\n(.*?)```", section, re.S))}
