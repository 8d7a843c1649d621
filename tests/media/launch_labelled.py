"""Runs a pipeline as gst-launch-1.0 would, with two temporal layers in each VP8 encoder.

gst-launch-1.0 itself cannot set these properties, whose type has no form in text.
"""

import importlib
import signal
import sys
from typing import Any

importlib.import_module("gi").require_version("Gst", "1.0")
GObject: Any = importlib.import_module("gi.repository.GObject")
Gst: Any = importlib.import_module("gi.repository.Gst")

# The upper layer refers to the base only, and nothing refers to it.
_BASE = "no-ref-golden+no-ref-alt+no-upd-golden+no-upd-alt"
_SETTINGS = {
    "number-layers": "2",
    "periodicity": "2",
    "layer-sync-flags": "<false,true>",
    "layer-flags": f"<{_BASE},{_BASE}+no-upd-last+no-upd-entropy>",
}


def label(encoder: Any) -> None:
    bits = encoder.get_property("target-bitrate")
    lists = {"layer-id": [0, 1], "rate-decimator": [2, 1], "target-bitrate": [bits // 2, bits]}
    Gst.util_set_object_arg(encoder, "error-resilient", "default")
    for name, text in _SETTINGS.items():
        Gst.util_set_object_arg(encoder, f"temporal-scalability-{name}", text)
    for name, numbers in lists.items():
        array = GObject.ValueArray.new(len(numbers))
        for number in numbers:
            array.append(GObject.Value(GObject.TYPE_INT, number))
        encoder.set_property(f"temporal-scalability-{name}", array)


if __name__ == "__main__":
    Gst.init(None)
    pipeline = Gst.parse_launchv(sys.argv[1:])
    pipeline.iterate_all_by_element_factory_name("vp8enc").foreach(label)
    pipeline.set_state(Gst.State.PLAYING)
    signal.pause()
