#include "core/media/intake.h"

#include "core/media/store/cursors.h"

namespace lanternhall::media {
namespace {

constexpr size_t kUploadCursorBytes = 240;
constexpr Duration kReachWorthTelling = 30ms;
constexpr Duration kForgetSpeakerAfter = 3s;

}  // namespace

Intake::Intake(Context& context, Transport& transport, const Streams& streams, const Outlet& outlet)
    : context_(context),
      transport_(transport),
      streams_(streams),
      outlet_(outlet),
      feed_(kFeedReports) {}

std::vector<MemberId> Intake::uploaders() const {
  std::vector<MemberId> senders;
  senders.reserve(uploads_.size());
  for (const Upload& upload : uploads_) senders.push_back(upload.sender);
  // Those who talk come first, since a full link drops the end of a burst of messages to them all.
  for (const Stream* stream : streams_.live()) {
    const Stream::Slot* newest = stream->find(stream->end() - 1, Stage::kHeld);
    if (stream->is_video() || newest == nullptr || !is_talk(newest->audio_level)) continue;
    const auto talker = std::ranges::find(senders, stream->name().speaker);
    if (talker != senders.end()) std::rotate(senders.begin(), talker, talker + 1);
  }
  return senders;
}

void Intake::on_feed(const HopHeader& header, Time arrived) { feed_.on_datagram(arrived, header); }

void Intake::on_upload(MemberId sender, const HopHeader& header, bool onward) {
  auto upload = std::ranges::find(uploads_, sender, &Upload::sender);
  if (upload == uploads_.end()) {
    if (uploads_.size() == kMaxMembers) return;
    upload = uploads_.insert(upload, {sender, HopReceiver(kUploadReports)});
  }
  upload->onward = onward;
  upload->receiver.on_datagram(context_.now, header);
}

void Intake::note_guest(MemberId sender) {
  const auto upload = std::ranges::find(uploads_, sender, &Upload::sender);
  if (upload != uploads_.end()) upload->has_guests = true;
}

// A peer above decides by the reach how late it may let media be, so a longer one is news.
void Intake::on_audience_changed() {
  if (context_.place.parent != kNobody &&
      outlet_.audience().reach > reported_reach_ + kReachWorthTelling)
    feed_.hurry();
}

void Intake::report_feed() {
  feed_.set_sparing(outlet_.budget().crowded ||
                    (context_.saves_data() && context_.place.children.empty()));
  if (!feed_.report_due(context_.now)) return;
  const Audience audience = outlet_.audience();
  reported_reach_ = audience.reach;
  Message message(Channel::kMedia);
  message.fixed(MessageType::kFeedReport);
  const bool names_loss = feed_.has_unreported_loss();
  feed_.write_report(context_.now, message, audience, true);
  send(context_.place.parent, message, names_loss);
}

void Intake::report_upload(MemberId sender) {
  const auto upload = std::ranges::find(uploads_, sender, &Upload::sender);
  if (upload != uploads_.end()) report(*upload);
}

void Intake::report(Upload& upload) {
  const Time now = context_.now;
  upload.receiver.set_sparing(outlet_.budget().crowded);
  if (!upload.receiver.report_due(now)) return;
  Message message(Channel::kMedia, Priority::kRoutine);
  message.fixed(MessageType::kUploadReport);
  const bool names_loss = upload.receiver.has_unreported_loss();
  const bool takes_video = upload.onward || context_.place.is_root || context_.place.is_successor;
  upload.filming_since = takes_video ? std::min(upload.filming_since, now) : kNever;
  // Its video may be coming by the other root, and turn here only at the end.
  if (takes_video && context_.place.in_transfer) upload.filming_since = now;
  const bool passes_up = upload.onward && !context_.place.is_root;
  upload.receiver.write_report(now, message,
                               outlet_.audience(passes_up ? Direction::kUpload : Direction::kFeed),
                               takes_video);
  if (upload.onward || now - upload.receiver.began() < kDecodable ||
      (takes_video && now - upload.filming_since < kDecodable)) {
    write_cursors(message, kUploadCursorBytes, streams_, Stage::kHeld,
                  upload.has_guests ? kNobody : upload.sender, now);
  }
  send(upload.sender, message, names_loss);
}

void Intake::on_root_changed() {
  if (!context_.place.is_root) return;
  for (Upload& upload : uploads_) {
    if (upload.filming_since != kNever) continue;
    upload.receiver.hurry();
    report(upload);
  }
}

void Intake::send(MemberId to, const Message& message, bool names_loss) {
  if (names_loss) ++context_.counters.nacks_sent;
  transport_.send(to, message);
}

void Intake::on_timer() {
  if (context_.now >= feed_.deadline()) report_feed();
  for (Upload& upload : uploads_) {
    if (context_.now >= upload.receiver.deadline()) report(upload);
  }
}

Time Intake::deadline() const {
  Time due = feed_.deadline();
  for (const Upload& upload : uploads_) due = std::min(due, upload.receiver.deadline());
  return due;
}

void Intake::forget_quiet_speakers() {
  std::erase_if(uploads_, [this](const Upload& upload) {
    return context_.now - upload.receiver.last_arrival() > kForgetSpeakerAfter;
  });
}

}  // namespace lanternhall::media
