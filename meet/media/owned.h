#pragma once

#include <gst/gst.h>

#include <memory>

namespace meet {

template <auto kFree>
struct Freed {
  void operator()(auto* value) const { kFree(value); }
};

// Holds one reference to something of GStreamer's.
template <class T, auto kFree = gst_object_unref>
using Owned = std::unique_ptr<T, Freed<kFree>>;

}  // namespace meet
