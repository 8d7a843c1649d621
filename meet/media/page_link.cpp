#include "meet/media/page_link.h"

#include <fmt/format.h>
#include <gst/app/app.h>
#include <gst/video/video.h>

#include <stdexcept>
#include <thread>
#include <utility>

#include "meet/output/printer.h"

namespace meet {
namespace {

using namespace std::chrono_literals;
using Caps = Owned<GstCaps, gst_caps_unref>;
using Promise = Owned<GstPromise, gst_promise_unref>;

constexpr guint kReorderWaitMs = 10;
constexpr guint64 kMaxQueuedBytes = 1 << 20;
constexpr auto kGatheringTime = 3s;
// A screen's keyframe must fit whole, for when this program is kept waiting for a core.
constexpr gint kSocketBufferBytes = 1 << 20;
// The most that libsrtp allows, which is all that a sequence number can tell.
constexpr guint kReplayWindow = 0x7fff;

GstElement* make(const char* factory) {
  GstElement* element = gst_element_factory_make(factory, nullptr);
  if (element == nullptr) throw std::runtime_error(std::string("GStreamer lacks ") + factory);
  return element;
}

template <class Value>
Value property(gpointer object, const char* name) {
  Value value{};
  g_object_get(object, name, &value, nullptr);
  return value;
}

// Emits one of webrtcbin's signals that take a promise, and waits for it.
Promise await(GstElement* webrtc, const char* signal, gconstpointer argument) {
  Promise promise(gst_promise_new());
  g_signal_emit_by_name(webrtc, signal, argument, promise.get());
  gst_promise_wait(promise.get());
  const GstStructure* reply = gst_promise_get_reply(promise.get());
  GError* error = nullptr;
  if (reply != nullptr && gst_structure_get(reply, "error", G_TYPE_ERROR, &error, nullptr)) {
    throw std::runtime_error(Owned<GError, g_error_free>(error)->message);
  }
  return promise;
}

// Of the line's first codec.
Caps caps_of(const Description& offer, size_t index, const Line& line) {
  const GstSDPMedia* media = gst_sdp_message_get_media(offer->sdp, index);
  const char* type = gst_sdp_media_get_format(media, 0);
  Caps caps(type != nullptr ? gst_sdp_media_get_caps_from_media(media, std::stoi(type)) : nullptr);
  if (!caps) throw std::runtime_error("a line of the offer has no codec");
  gst_structure_set_name(gst_caps_get_structure(caps.get(), 0), "application/x-rtp");
  gst_caps_set_simple(caps.get(), "ssrc", G_TYPE_UINT, line.ssrc, nullptr);
  return caps;
}

// srtpenc ends the whole pipeline at a packet that is repeated or over 128 late. The page has a
// replay check of its own, which only drops the packet.
void pass_late_packets(GstBin* /*pipeline*/, GstBin* /*parent*/, GstElement* added) {
  GstElementFactory* factory = gst_element_get_factory(added);
  if (factory != nullptr && std::string_view(GST_OBJECT_NAME(factory)) == "srtpenc") {
    g_object_set(added, "replay-window-size", kReplayWindow, "allow-repeat-tx", TRUE, nullptr);
  }
}

std::string session_of(const Description& offer) {
  const char* id = gst_sdp_message_get_origin(offer->sdp)->sess_id;
  return id != nullptr ? id : "";
}

// Firefox pairs none of its own candidates with one on loopback. It signs its offers.
bool shuns_loopback(const Description& offer) {
  const char* maker = gst_sdp_message_get_origin(offer->sdp)->username;
  return maker != nullptr && std::string_view(maker).starts_with("mozilla");
}

void report(std::string_view error) {
  print_error(fmt::format("a link to the page failed: {}", error));
}

}  // namespace

PageLink::PageLink(const Description& offer, std::vector<Line> lines, Handlers handlers)
    : lines_(std::move(lines)),
      handlers_(std::move(handlers)),
      ends_(lines_.size()),
      session_(session_of(offer)),
      webrtc_(make("webrtcbin")),
      pipeline_(report) {
  gst_bin_add(GST_BIN(pipeline_.get()), webrtc_);
  g_signal_connect(pipeline_.get(), "deep-element-added", G_CALLBACK(pass_late_packets), nullptr);
  g_object_set(webrtc_, "bundle-policy", GST_WEBRTC_BUNDLE_POLICY_MAX_BUNDLE, "latency",
               kReorderWaitMs, nullptr);
  choose_addresses(offer);
  const auto added = +[](GstElement*, GstPad* pad, PageLink* link) { link->on_pad(pad); };
  g_signal_connect(webrtc_, "pad-added", G_CALLBACK(added), this);
  const auto changed = +[](GstElement*, GParamSpec*, PageLink* link) { link->on_state(); };
  g_signal_connect(webrtc_, "notify::connection-state", G_CALLBACK(changed), this);
  for (size_t index = 0; index < lines_.size(); ++index) {
    End& end = ends_[index] = {this, index, make(line(index).page_sends ? "appsink" : "appsrc")};
    gst_bin_add(GST_BIN(pipeline_.get()), end.element);
    line(index).page_sends ? add_sink(end) : add_source(end, offer);
  }
  if (gst_element_set_state(pipeline_.get(), GST_STATE_PLAYING) == GST_STATE_CHANGE_FAILURE) {
    throw std::runtime_error("GStreamer cannot start WebRTC: is its plugin for libnice installed?");
  }
  negotiate(offer);
  enlarge_socket_buffer();
}

GstWebRTCPeerConnectionState PageLink::state() const {
  return property<GstWebRTCPeerConnectionState>(webrtc_, "connection-state");
}

bool PageLink::broken() const {
  return pipeline_.failed() || state() == GST_WEBRTC_PEER_CONNECTION_STATE_FAILED;
}

// With none chosen, the agent takes each of the machine's addresses but loopback.
void PageLink::choose_addresses(const Description& offer) {
  const Owned<GObject, g_object_unref> ice(property<GObject*>(webrtc_, "ice-agent"));
  const Owned<GObject, g_object_unref> agent(property<GObject*>(ice.get(), "agent"));
  g_object_set(agent.get(), "upnp", FALSE, "ice-tcp", FALSE, nullptr);
  if (shuns_loopback(offer)) return;
  gboolean added = FALSE;
  g_signal_emit_by_name(ice.get(), "add-local-ip-address", "127.0.0.1", &added);
}

// All lines share the first one's socket.
void PageLink::enlarge_socket_buffer() {
  GObject* first = nullptr;
  g_signal_emit_by_name(webrtc_, "get-transceiver", 0, &first);
  Owned<GObject> part(first);
  for (const char* inner : {"receiver", "transport", "transport"}) {  // RTP, DTLS and ICE
    if (part) part.reset(property<GObject*>(part.get(), inner));
  }
  if (!part) throw std::runtime_error("the offer's first line was not accepted");
  g_object_set(part.get(), "receive-buffer-size", kSocketBufferBytes, nullptr);
}

void PageLink::add_source(End& end, const Description& offer) {
  const Caps caps = caps_of(offer, end.line, line(end.line));
  g_object_set(end.element, "caps", caps.get(), "is-live", TRUE, "do-timestamp", TRUE, "format",
               GST_FORMAT_TIME, "max-bytes", kMaxQueuedBytes, "leaky-type",
               GST_APP_LEAKY_TYPE_DOWNSTREAM, nullptr);
  const std::string name = "sink_" + std::to_string(end.line);
  const Owned<GstPad> sink(gst_element_request_pad_simple(webrtc_, name.c_str()));
  const Owned<GObject> transceiver(property<GObject*>(sink.get(), "transceiver"));
  g_object_set(transceiver.get(), "direction", GST_WEBRTC_RTP_TRANSCEIVER_DIRECTION_SENDONLY,
               "codec-preferences", caps.get(), nullptr);
  const Owned<GstPad> source(gst_element_get_static_pad(end.element, "src"));
  gst_pad_link(source.get(), sink.get());
  const auto on_event = [](GstPad*, GstPadProbeInfo* info, gpointer data) {
    const End& from = *static_cast<End*>(data);
    if (gst_video_event_is_force_key_unit(gst_pad_probe_info_get_event(info))) {
      from.link->handlers_.on_keyframe_wanted(from.line);
    }
    return GST_PAD_PROBE_OK;
  };
  gst_pad_add_probe(source.get(), GST_PAD_PROBE_TYPE_EVENT_UPSTREAM, on_event, &end, nullptr);
}

void PageLink::add_sink(End& end) {
  if (!backlog_) backlog_.emplace();
  g_object_set(end.element, "sync", FALSE, "async", FALSE, nullptr);
  GstAppSinkCallbacks callbacks{};
  callbacks.new_sample = [](GstAppSink* sink, gpointer data) {
    End& from = *static_cast<End*>(data);
    const Owned<GstSample, gst_sample_unref> sample(gst_app_sink_pull_sample(sink));
    GstMapInfo map;
    if (sample && gst_buffer_map(gst_sample_get_buffer(sample.get()), &map, GST_MAP_READ)) {
      from.link->on_packet(from, {map.data, map.size});
      gst_buffer_unmap(gst_sample_get_buffer(sample.get()), &map);
    }
    return GST_FLOW_OK;
  };
  gst_app_sink_set_callbacks(GST_APP_SINK(end.element), &callbacks, &end, nullptr);
}

void PageLink::on_packet(End& end, std::span<const uint8_t> packet) {
  const bool follows_drop = std::exchange(end.dropped, backlog_ && backlog_->draining());
  if (end.dropped) return;
  if (follows_drop && line(end.line).video) request_keyframe(end.line);
  handlers_.on_rtp(end.line, packet);
}

void PageLink::on_pad(GstPad* pad) {
  if (gst_pad_get_direction(pad) != GST_PAD_SRC) return;
  const Owned<GObject> transceiver(property<GObject*>(pad, "transceiver"));
  const auto index = property<guint>(transceiver.get(), "mlineindex");
  if (index >= lines_.size() || !line(index).page_sends) return;
  gst_pad_link(pad, Owned<GstPad>(gst_element_get_static_pad(ends_[index].element, "sink")).get());
}

// A browser asks for a keyframe only once packets come, and a still screen sends none.
void PageLink::on_state() {
  if (state() != GST_WEBRTC_PEER_CONNECTION_STATE_CONNECTED) return;
  for (size_t index = 0; index < lines_.size(); ++index) {
    if (line(index).video && !line(index).page_sends) handlers_.on_line_opened(index);
  }
}

void PageLink::negotiate(const Description& offer) {
  await(webrtc_, "set-remote-description", offer.get());
  const Promise created = await(webrtc_, "create-answer", nullptr);
  GstWebRTCSessionDescription* made = nullptr;
  gst_structure_get(gst_promise_get_reply(created.get()), "answer",
                    GST_TYPE_WEBRTC_SESSION_DESCRIPTION, &made, nullptr);
  if (made == nullptr) throw std::runtime_error("the offer cannot be answered");
  await(webrtc_, "set-local-description", Description(made).get());
  // The candidates go with the answer, so the page needs no second channel for them.
  const auto deadline = std::chrono::steady_clock::now() + kGatheringTime;
  while (std::chrono::steady_clock::now() < deadline) {
    const bool gathered = property<GstWebRTCICEGatheringState>(webrtc_, "ice-gathering-state") ==
                          GST_WEBRTC_ICE_GATHERING_STATE_COMPLETE;
    const Description local(property<GstWebRTCSessionDescription*>(webrtc_, "local-description"));
    answer_ = answer_text(offer, local, lines_);
    if (gathered && answer_.find("a=candidate") != std::string::npos) return;
    std::this_thread::sleep_for(5ms);
  }
  throw std::runtime_error("WebRTC found no port on this machine");
}

void PageLink::send(size_t line, std::span<const uint8_t> packet) {
  if (state() != GST_WEBRTC_PEER_CONNECTION_STATE_CONNECTED) return;
  gst_app_src_push_buffer(GST_APP_SRC(ends_.at(line).element),
                          gst_buffer_new_memdup(packet.data(), packet.size()));
}

void PageLink::request_keyframe(size_t line) {
  const Owned<GstPad> pad(gst_element_get_static_pad(ends_.at(line).element, "sink"));
  gst_pad_push_event(pad.get(),
                     gst_video_event_new_upstream_force_key_unit(GST_CLOCK_TIME_NONE, FALSE, 0));
}

}  // namespace meet
