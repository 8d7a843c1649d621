#pragma once

#include <map>

#include "core/base/easing.h"
#include "core/media/gallery/keyframes.h"
#include "core/media/outlet.h"
#include "core/media/speaker_choice.h"
#include "core/media/store/parity.h"
#include "core/media/switchboard.h"
#include "core/media/uploads.h"
#include "core/membership/call_view.h"

namespace lanternhall::media {

// Decides which packets are released, and delivers and forwards each of those once. A packet is
// released when it comes from the parent, or when this peer is the root and originates it.
class Relay final : private PacketSink {
 public:
  Relay(Context& context, const Transport& transport, const CallView& call, Streams& streams,
        Outlet& outlet, Uploads& uploads, KeyframeRequests& keyframes, SpeakerChoice& choice,
        Switchboard& switchboard, Studio& studio, Viewer& viewer, CallRate& call_rate);

  // Null if the stream's packets are to be dropped.
  Stream* open_stream(const StreamName& name, Stage stage);
  // `stage` is kReleased for an entry of the feed, and kHeld for one of an upload.
  // An `onward` upload is for this peer to pass on to the root.
  void on_entry(const Entry& entry, Stage stage, bool onward = false);
  // For a packet newly held, this peer's own included.
  void on_held(Stream& stream, const Stream::Slot& slot);

  // Originates the packets that a root was sent before it took over, or before their speaker was
  // chosen to be heard.
  void originate_backlog();
  void originate_backlog_if_any() {
    if (backlog_) originate_backlog();
  }
  void ease_origination(Duration lag);
  Duration origination_lag() const { return eased_.applied(); }
  void originate_due();
  Time deadline() const { return eased_.deadline(); }
  void update_silenced();
  void announce_speakers();
  Time active_at() const { return active_at_; }

 private:
  void on_rebuilt(Stream& stream, const Packet& packet, Stage stage) override;
  bool is_silenced(MemberId speaker) const;
  void follow_log(Stream& stream) const;
  // False for a duplicate, and for an upload from the time of a mute.
  bool take(Stream& stream, const Packet& packet, Stage stage);
  void release_returned(Stream& stream, const Stream::Slot& slot);
  void on_echo(Stream& stream, Number number);
  void note_carried(const Stream& stream, Number number);
  void originate(Stream& stream, const Stream::Slot& slot);
  void originate_now(Stream& stream, const Stream::Slot& slot);
  void originate_backlog(Stream& stream);
  void release(Stream& stream, const Stream::Slot& slot);
  void deliver(Stream& stream, const Stream::Slot& slot);
  void list_speakers(const Turn& (Speech::*turn)() const);

  Context& context_;
  const Transport& transport_;
  const CallView& call_;
  Streams& streams_;
  Outlet& outlet_;
  Uploads& uploads_;
  KeyframeRequests& keyframes_;
  SpeakerChoice& choice_;
  Switchboard& switchboard_;
  Studio& studio_;
  Viewer& viewer_;
  CallRate& call_rate_;
  ParityDecoder feed_parity_;
  ParityDecoder upload_parity_;
  Easing<std::pair<StreamName, Number>> eased_;
  Time active_at_ = kLongAgo;
  bool backlog_ = false;
  std::map<MemberId, Speech> speech_;
  std::vector<MemberId> announced_;
  std::vector<MemberId> speaking_;
};

}  // namespace lanternhall::media
