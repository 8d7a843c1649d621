#pragma once

#include "core/boundary/context.h"
#include "core/link/transport.h"
#include "core/media/hop/hop_receiver.h"
#include "core/media/outlet.h"

namespace lanternhall::media {

// The receiving ends of this peer's hops, one from its parent and one from each speaker that sends
// to it, and the reports that they owe.
class Intake {
 public:
  Intake(Context& context, Transport& transport, const Streams& streams, const Outlet& outlet);

  void on_parent_changed() { feed_ = HopReceiver(kFeedReports); }

  std::vector<MemberId> uploaders() const;

  void on_feed(const HopHeader& header, Time arrived);
  void on_upload(MemberId sender, const HopHeader& header, bool onward);
  // The upload carries another member's packets too.
  void note_guest(MemberId sender);

  void report_feed();
  void hurry_feed_report() { feed_.hurry(); }
  void on_audience_changed();
  void report_upload(MemberId sender);
  // A new root asks each speaker for its video at once.
  void on_root_changed();
  void on_timer();
  Time deadline() const;
  void forget_quiet_speakers();

 private:
  struct Upload {
    MemberId sender = kNobody;
    HopReceiver receiver;
    bool onward = false;
    bool has_guests = false;
    Time filming_since = kNever;  // since when its video has been wanted
  };

  void report(Upload& upload);
  void send(MemberId to, const Message& message, bool names_loss);

  Context& context_;
  Transport& transport_;
  const Streams& streams_;
  const Outlet& outlet_;
  HopReceiver feed_;
  Duration reported_reach_{};
  std::vector<Upload> uploads_;
};

}  // namespace lanternhall::media
