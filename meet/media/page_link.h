#pragma once

#include <functional>
#include <optional>
#include <span>

#include "meet/media/backlog.h"
#include "meet/media/description.h"
#include "meet/media/pipeline.h"

namespace meet {

// The other end of one of the page's RTCPeerConnections, on this machine. It passes RTP untouched.
class PageLink {
 public:
  // Called from GStreamer's threads.
  struct Handlers {
    std::function<void(size_t line, std::span<const uint8_t> packet)> on_rtp;
    std::function<void(size_t line)> on_keyframe_wanted;
    std::function<void(size_t line)> on_line_opened;  // of video that the page receives
  };

  // Blocks until it can answer. Throws std::runtime_error, naming the cause.
  PageLink(const Description& offer, std::vector<Line> lines, Handlers handlers);
  PageLink(const PageLink&) = delete;

  const std::string& answer() const { return answer_; }
  const Line& line(size_t index) const { return lines_.at(index); }
  // The id in the page's offer.
  const std::string& session() const { return session_; }
  // It will carry nothing more, and the page must make another.
  bool broken() const;

  // On a line that the page receives. Dropped while the page is not connected.
  void send(size_t line, std::span<const uint8_t> packet);
  // On a line that the page sends.
  void request_keyframe(size_t line);

 private:
  struct End {
    PageLink* link;
    size_t line;
    GstElement* element;   // the pipeline's own
    bool dropped = false;  // its last packet, as part of a backlog
  };

  GstWebRTCPeerConnectionState state() const;
  void choose_addresses(const Description& offer);
  void enlarge_socket_buffer();
  void add_source(End& end, const Description& offer);
  void add_sink(End& end);
  void on_packet(End& end, std::span<const uint8_t> packet);
  void on_pad(GstPad* pad);
  void on_state();
  void negotiate(const Description& offer);

  std::vector<Line> lines_;
  Handlers handlers_;
  std::vector<End> ends_;
  std::optional<Backlog> backlog_;  // if the page sends
  std::string session_;
  std::string answer_;
  GstElement* webrtc_;
  Pipeline pipeline_;  // last, so that its threads end before what they use
};

}  // namespace meet
