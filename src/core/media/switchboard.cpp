#include "core/media/switchboard.h"

#include "core/media/store/cursors.h"

namespace lanternhall::media {
namespace {

constexpr Duration kReplanSpacing = 15ms;
constexpr Duration kOldOrderLasts = 1500ms;
// Time for a child that the uplink cannot carry to move, before it loses the talker.
constexpr Duration kSurplusGrace = 800ms;
constexpr Duration kSettling = 1500ms;
constexpr Duration kResumingFor = 1s;
constexpr Duration kArriving = 300ms;
constexpr uint32_t kAmplePictureKbps = 10'000;
constexpr RateStep kRoomSteps = 4;  // so that wishes do not change with each estimate
constexpr uint32_t kPartOfARootForACopy = 4;
// Control and replays take this much more while the tree changes, and sooner than it is measured.
// On a faster uplink, the share for repair covers it.
constexpr uint32_t kChangeKbps = 400;
constexpr uint32_t kUplinkWithRoomForChangeKbps = 3200;
constexpr Duration kMeterSpan = 1s;
constexpr uint32_t kSlowFall = 256;  // a share for each review

bool is_squeezed(const Claim& claim) { return claim.kbps < claim.wanted_kbps; }

Level cap_to_tell(const Source& source, const Share& share) {
  return share.satisfied(source) ? source.cap : std::min(source.cap, share.cap);
}

// Any tile may give way to a talker, so a shortage is reported only for talkers and screens.
Stop stop_to_tell(const Source& source, const Share& share) {
  if (source.stop() != Stop::kNowhere) return std::min(source.stop(), Stop::kAboveParent);
  if (!share.refused() || !share.on_stage) return Stop::kNowhere;
  return share.narrow ? Stop::kOwnDownlink : Stop::kParentsUplink;
}

}  // namespace

Switchboard::Switchboard(Context& context, Transport& transport, const CallView& call,
                         Streams& streams, Outlet& outlet, Pictures& pictures,
                         KeyframeRequests& keyframes, Studio& studio, Viewer& viewer)
    : context_(context),
      transport_(transport),
      call_(call),
      streams_(streams),
      outlet_(outlet),
      pictures_(pictures),
      keyframes_(keyframes),
      studio_(studio),
      viewer_(viewer),
      notices_(context, transport) {}

Switchboard::Edge* Switchboard::find_edge(MemberId child) {
  const auto edge = std::ranges::find(edges_, child, &Edge::child);
  return edge != edges_.end() ? &*edge : nullptr;
}

void Switchboard::on_parent_changed() {
  notices_.forget(context_.place.parent, Topic::kWish);
  replan_soon();
}

void Switchboard::on_feed_opened(Hop& hop, ByteView cursors) {
  const MemberId child = hop.sender.to();
  notices_.forget(child, Topic::kLineup);
  const bool known = find_edge(child) != nullptr;
  Edge& edge = known ? *find_edge(child) : edges_.emplace_back(Edge{child});
  edge.withheld = false;
  // A child that saves data must not be sent the talker's largest size while its wish is still on
  // the way.
  if (const Contact* contact = transport_.find(child); !known && contact != nullptr)
    edge.wish.open = !contact->profile.saves_data;
  for (const auto& [stream, cursor] : read_cursors(cursors)) {
    if (stream.kind != MediaKind::kVideo) continue;
    hop.gate.open(context_.now, stream, 0);
    if (known) continue;
    Want* want = find_source(edge.wish.wants, source_of(stream));
    if (want == nullptr) {
      want = &edge.wish.wants.emplace_back(Want{.id = source_of(stream), .as_talker = true});
    }
    want->lanes |= bit_of(stream.lane);
  }
  if (!known && !edge.wish.wants.empty()) {
    settled_ = context_.now + kSettling;
    for (const Want& want : edge.wish.wants) {
      edge.claim.shares.push_back({.want = want, .cap = level_of(want.lanes)});
    }
  }
  replan();
}

void Switchboard::on_notice(MemberId from, Reader& body) {
  const auto header = read_as<Notices::Header>(body);
  if (header.topic == Topic::kLineup || header.topic == Topic::kOffer) {
    auto lineup = read_as<Lineup>(body);
    const bool offer = header.topic == Topic::kOffer;
    if (!body.ok() || !(offer ? context_.place.is_root : from == context_.place.parent)) return;
    if (!notices_.accept(from, header)) return;
    follow_root();
    if (offer) {
      ranking_.on_offer(context_.now, from, lineup.sources);
    } else {
      lineup_ = std::move(lineup);
    }
  } else {
    auto wish = read_as<Wish>(body);
    Edge* edge = header.topic == Topic::kWish ? find_edge(from) : nullptr;
    const bool order = header.topic == Topic::kOrder && from == context_.place.root;
    if (!body.ok() || (edge == nullptr && !order) || !notices_.accept(from, header)) return;
    if (order) {
      take_order(from, std::move(wish));
    } else {
      edge->wish = std::move(wish);
    }
  }
  replan_soon();
}

void Switchboard::take_order(MemberId from, Wish order) {
  if (std::exchange(ordered_by_, from) != from) {
    old_order_ = order_;
    old_order_ends_ = context_.now + kOldOrderLasts;
  }
  order_ = std::move(order);
  if (context_.now >= old_order_ends_) return;
  for (Want& want : order_.wants) {
    if (const Want* old = find_source(old_order_.wants, want.id)) want.kept |= old->lanes;
  }
}

void Switchboard::hear(MemberId speaker, uint8_t level) {
  follow_root();
  if (is_root_ && ranking_.hear(context_.now, speaker, level)) replan_soon();
}

bool Switchboard::ask_keyframes(MemberId speaker) {
  bool asked = false;
  for (const Source& source : sources_) {
    if (source.id.member != speaker) continue;
    viewer_.ask_keyframe(source);
    asked = true;
  }
  return asked;
}

void Switchboard::replan_soon() {
  replan_due_ = std::min(replan_due_, std::max(context_.now, planned_ + kReplanSpacing));
}

void Switchboard::review() {
  const Duration span = context_.now - std::exchange(reviewed_, context_.now);
  audio_.sample(span, kMeterSpan);
  guests_.sample(span, kMeterSpan);
  studio_.measure();
  if (old_order_ends_ != kLongAgo && context_.now >= old_order_ends_) {
    old_order_ends_ = kLongAgo;
    for (Want& want : order_.wants) want.kept = 0;
  }
  replan();

  const std::optional<uint32_t> modest =
      modest_view_kbps(sources_, call_.roster().members().size());
  const uint32_t fallen = modest_kbps_ == UINT32_MAX ? 0 : modest_kbps_ - modest_kbps_ / kSlowFall;
  modest_kbps_ = modest ? std::max(*modest + audio_kbps(), fallen) : UINT32_MAX;
}

void Switchboard::on_timer() {
  if (context_.now >= replan_due_) replan();
  notices_.on_timer();
}

void Switchboard::follow_root() {
  if (std::exchange(is_root_, context_.place.is_root) == is_root_ || !is_root_) return;
  ranking_.inherit(context_.now, lineup_);
}

void Switchboard::replan() {
  planned_ = context_.now;
  replan_due_ = kNever;
  follow_root();
  std::erase_if(edges_, [this](const Edge& edge) {
    return outlet_.find(edge.child, Direction::kFeed) == nullptr;
  });
  Allowance uplink =
      uplink_headroom_.update(context_.now, outlet_.media_kbps(), guaranteed_kbps(),
                              edges_.empty() ? LinkUse::kOwnUpload : LinkUse::kRelaying);
  uplink = uplink.less_repair(outlet_.budget().loss);
  const bool unsettled = context_.place.in_transfer || context_.now < settled_;
  if (unsettled && !edges_.empty() && outlet_.media_kbps() < kUplinkWithRoomForChangeKbps) {
    const uint32_t idle_kbps = std::min({kChangeKbps, uplink.grow / 2, uplink.keep});
    uplink.grow -= idle_kbps;
    uplink.keep -= idle_kbps;
  }
  upload_.own = is_root_
                    ? Allowance{}
                    : path_allowance(upload_headroom_, context_.place.root, studio_.audio_kbps());
  // A transfer takes a second copy, from this uplink or from the root's.
  const Contact* root = transport_.find(context_.place.root);
  if (context_.place.in_transfer && root != nullptr) {
    const uint32_t kbps = outlet_.can_upload_twice()
                              ? uplink.keep / 2
                              : root->profile.uplink_kbps / kPartOfARootForACopy;
    upload_.own = upload_.own.within({.keep = kbps, .grow = kbps});
  }
  const Allowance upload = uplink.within(upload_.own);
  gather_sources(upload);
  for (const Source& source : sources_) {
    if (source.is(Source::kWithdrawn)) pictures_.withdraw(source);
  }
  share_uplink(uplink);

  demand_ = {.open = viewer_.watching().tiles > 0,
             .max_kbps = edges_.empty() ? viewer_.watching().max_kbps : 0,
             .tiles = static_cast<uint8_t>(std::min<size_t>(viewer_.watching().tiles, kMaxSources)),
             .largest = viewer_.watching().tiles > 0 ? viewer_.stage_level() : kSmallest,
             // The backup must soon notice the root's death.
             .sparing = context_.saves_data() && edges_.empty() && !is_root_ &&
                        context_.place.backup != self()};
  demand_.declines_sound = demand_.sparing && context_.data_use == DataUse::kNoMedia;
  for (const Source& source : sources_) {
    demand_.wants.push_back({.id = source.id, .as_talker = source.is(Source::kTalking)});
  }
  const Claim& view = viewer_.choose(self(), call_.roster(), sources_, audio_kbps());
  add_to_demand(view);
  viewer_.announce(call_.roster());
  for (Edge& edge : edges_) {
    serve(edge, *outlet_.find(edge.child, Direction::kFeed));
    add_to_demand(edge.claim);
    demand_.open = demand_.open || edge.wish.open;
    demand_.tiles = std::max(demand_.tiles, edge.wish.tiles);
    if (!edge.wish.open) continue;
    demand_.largest = std::max(demand_.largest, edge.wish.largest);
    const auto share = static_cast<uint32_t>(uplink.grow / edges_.size());
    const RateStep room = step_of_rate(std::min({share, edge.claim.own.grow, kAmplePictureKbps}));
    demand_.room = std::min<RateStep>(
        {demand_.room, edge.wish.room, static_cast<RateStep>(room - room % kRoomSteps)});
  }
  // Its own plain stream is echoed in any case, so that it has it ready for a child that comes.
  for (size_t index = 0; index < sources_.size() && !is_root_; ++index) {
    if (sources_[index].id.member == self() && !sources_[index].is(Source::kLayered)) {
      demand_.wants[index].kept = lanes_at(kLowest);
    }
  }
  if (is_root_) {
    order_from_senders();
  } else if (context_.place.parent != kNobody) {
    notices_.post(context_.place.parent, Topic::kWish, demand_);
  }
  serve_root(upload);
  mark_tiles();
  note_shortages(view);
  notices_.sweep();
}

// The first of the lineup stands in for a talker where nobody's audio tells.
void Switchboard::mark_tiles() {
  std::vector<SourceId> featured;
  for (size_t index = 0; index < sources_.size(); ++index) {
    const bool pinned = demand_.wants[index].pinned || upload_.shares[index].want.pinned;
    if (index == 0 || pinned || sources_[index].is_on_stage())
      featured.push_back(sources_[index].id);
  }
  for (Stream* stream : streams_.live()) {
    stream->is_tile =
        stream->is_layered() && std::ranges::count(featured, source_of(stream->name())) == 0;
  }
}

void Switchboard::gather_sources(const Allowance& upload) {
  own_.clear();
  if (call_.may_send && !call_.silences(self()))
    studio_.offer(transport_.self(), upload.essential, own_);
  const bool path_is_short = upload.essential == upload_.own.essential;
  for (Source& own : own_) {
    if (context_.saves_data() && !own.is_screen())
      own.offered = fit(lanes_at(kSmallest), kBest, own.offered);
    if (own.offered == 0) own.set(path_is_short ? Stop::kRootsDownlink : Stop::kSendersUplink);
  }
  if (is_root_) {
    ranking_.on_offer(context_.now, self(), own_);
    ranking_.write(
        context_.now,
        [this](MemberId id) { return !call_.silences(id) && !call_.is_in_audience(id); }, lineup_);
  }
  sources_ = lineup_.sources;
  for (const Source& own : own_) {
    Source* listed = find_source(sources_, own.id);
    if (listed == nullptr && sources_.size() == kMaxSources) {
      const auto last = std::find_if(sources_.rbegin(), sources_.rend(), [&](const Source& other) {
        return other.id.member != self();
      });
      sources_.erase(last != sources_.rend() ? std::prev(last.base()) : sources_.begin());
    }
    if (listed == nullptr) listed = &sources_.emplace_back(own);
    const bool talking = listed->is(Source::kTalking) || own.is(Source::kTalking);
    const Stop stop = own.stop() != Stop::kNowhere ? own.stop() : listed->stop();
    const Level cap = listed->cap;
    *listed = own;
    listed->cap = cap;
    listed->set(stop);
    listed->set(Source::kTalking, talking);
  }
}

// A feed carries everyone's audio, and an upload only this peer's own.
uint32_t Switchboard::guaranteed_kbps() const {
  auto kbps = static_cast<uint32_t>(guests_.kbps());
  for (const auto& hop : outlet_.hops()) {
    kbps += hop->direction == Direction::kFeed ? audio_kbps() : studio_.audio_kbps();
  }
  return kbps;
}

Allowance Switchboard::path_allowance(Headroom& headroom, MemberId to, uint32_t audio_kbps) const {
  const Contact* contact = transport_.find(to);
  return headroom.update(context_.now, contact != nullptr ? contact->limit_kbps : kNoLimit,
                         audio_kbps);
}

// Keeps each source's last cap, wherever the source has moved in the lineup.
void Switchboard::restate(Claim& claim, const Wish& wish, bool own_only) const {
  std::vector<Share> shares;
  shares.reserve(sources_.size());
  for (const Source& source : sources_) {
    const auto old = std::ranges::find(claim.shares, source.id,
                                       [](const Share& share) { return share.want.id; });
    Share& share = shares.emplace_back(old != claim.shares.end() ? *old : Share{});
    share.want = {source.id};
    if (!own_only || source.id.member == self()) share.want = wish.of(source);
    // The smallest size is cheap, and whoever next wants it then need not wait for the encoder.
    // It has all its frames beside a larger size, since it substitutes until that size comes.
    if (own_only && share.want.lanes != 0) {
      const bool is_thumbnail = !source.is_on_stage() && level_of(share.want.lanes) == kLowest;
      share.want.lanes |= lanes_at(is_thumbnail ? kLowest : kSmallest);
    }
  }
  claim.shares = std::move(shares);
}

// The lineup is full without this member's pictures, so nobody can ask for them, and no order
// comes.
bool Switchboard::is_crowded_out() const {
  const auto is_own = [this](const Source& source) { return source.id.member == self(); };
  return lineup_.sources.size() == kMaxSources && std::ranges::none_of(lineup_.sources, is_own);
}

// Nobody watches most newcomers to a big call, so their cameras wait the round trip that an order
// takes. Each would otherwise connect to the root and the backup, and be sent to everyone.
bool Switchboard::awaits_first_order() const {
  const auto is_idle_camera = [](const Source& own) {
    return own.is(Source::kLayered) && !own.is_on_stage();
  };
  return ordered_by_ == kNobody && (has_many_others(call_) || transport_.is_crowded()) &&
         std::ranges::all_of(own_, is_idle_camera);
}

// An order covers one root's tree. While there is a second root, that one is assumed to want no
// less than before.
void Switchboard::restate_upload() {
  if (is_crowded_out() || awaits_first_order()) return restate(upload_, {.open = false}, true);
  restate(upload_, order_, true);
  // The root that this peer has just replaced may be alive, and keep all the listeners.
  const bool took_over = is_root_ && context_.now < old_order_ends_;
  if (!context_.place.in_transfer && !took_over && ordered_by_ == context_.place.root) return;
  for (size_t index = 0; index < sources_.size(); ++index) {
    const Source& source = sources_[index];
    if (source.id.member != self()) continue;
    Lanes& lanes = upload_.shares[index].want.lanes;
    lanes |= outlet_.upload_gate().flowing(source.id);
    // Nobody watches most cameras of a large call, and they must not all start at the new root.
    if (source.is_on_stage() || !source.is(Source::kLayered) || ordered_by_ == kNobody) {
      lanes |= lanes_at(kLowest);
    }
  }
}

void Switchboard::share_uplink(Allowance uplink) {
  const Time now = context_.now;
  std::vector<std::pair<const Hop*, Claim*>> feeds;
  for (Edge& edge : edges_) {
    const Hop& hop = *outlet_.find(edge.child, Direction::kFeed);
    restate(edge.claim, edge.wish, false);
    edge.claim.to = edge.child;
    edge.claim.serves_others = hop.sender.path().audience().listeners > 0;
    edge.claim.own = path_allowance(edge.headroom, edge.child, audio_kbps())
                         .within(Allowance::capped(edge.wish.max_kbps, audio_kbps()));
    // Until the link is open, this feed goes along the tree, and so through the busiest uplinks.
    const Contact* child = transport_.find(edge.child);
    if (child != nullptr && child->connectable && transport_.is_large_call())
      edge.claim.own = {.essential = 0, .keep = 0, .grow = 0};
    feeds.emplace_back(&hop, &edge.claim);
  }
  std::ranges::sort(feeds, {}, [now](const auto& feed) {
    const HopSender& sender = feed.first->sender;
    return std::tuple(sender.path().silent(now), -int{sender.path().audience().listeners},
                      feed.first->opened, sender.to());
  });
  std::vector<Claim*> claims;
  if (!is_root_) {
    restate_upload();
    upload_.serves_others = true;
    claims.push_back(&upload_);
  }
  for (const auto& feed : feeds) claims.push_back(feed.second);

  if (short_since_ == kNever || now - short_since_ < kSurplusGrace) {
    uplink.overdraft = uplink.essential / 2;
  }
  uplink.settling = now < settled_;
  uplink.few_datagrams = context_.last_resort && !feeds.empty();
  const bool is_short = allot(now, sources_, claims, uplink) > uplink.essential;
  spare_kbps_ = uplink.essential;
  for (const Claim* claim : claims) spare_kbps_ -= std::min(spare_kbps_, claim->kbps);
  short_since_ = is_short ? std::min(short_since_, now) : kNever;
}

void Switchboard::serve(Edge& edge, Hop& hop) {
  const bool squeezed = is_squeezed(edge.claim);
  uint32_t own_spare_kbps =
      edge.claim.own.essential - std::min(edge.claim.own.essential, edge.claim.kbps);
  Lineup lineup{.narrow = edge.claim.narrow, .sources = sources_};
  for (size_t index = 0; index < sources_.size(); ++index) {
    const Source& source = sources_[index];
    Share& share = edge.claim.shares[index];
    lineup.sources[index].cap = cap_to_tell(source, share);
    lineup.sources[index].set(stop_to_tell(source, share));
    // A plain stream has nothing to fall back on, so whatever of it comes may as well go on.
    const Level cap = source.is(Source::kLayered) ? std::min(share.cap, source.cap) : share.cap;
    Lanes lanes = fit(share.want.lanes, cap, source.offered);
    if (source.id.member == edge.child && !source.is(Source::kLayered)) lanes |= share.want.kept;
    if (context_.now - hop.opened < kResumingFor) share.want.resumed |= hop.gate.flowing(source.id);
    share.want.resumed &= lanes;
    const uint32_t old_kbps =
        source.id.member == edge.child
            ? 0
            : source.kbps(hop.gate.flowing(source.id) & lanes_above(lanes) & kBaseLanes);
    const bool overfull = old_kbps > std::min(spare_kbps_, own_spare_kbps);
    if (!overfull) {
      spare_kbps_ -= old_kbps;
      own_spare_kbps -= old_kbps;
    }
    const Gate::Plan plan{.lanes = lanes,
                          .kept = share.want.kept,
                          .squeezed = squeezed || edge.wish.max_kbps != 0,
                          .overfull = overfull,
                          .at_once = source.id.member == edge.child ? lanes : share.want.resumed,
                          .paused = source.is(Source::kStill)};
    const bool flowed = hop.gate.flowing(source.id) != 0;
    hop.gate.plan(context_.now, source.id, plan);
    // The backlog and repairs of a picture that has lost its room would take that of the others.
    if (flowed && lanes == 0 && share.refused()) {
      hop.sender.drop_video(source.id.member, source.id.track);
    }
    if (const Lanes waiting = hop.gate.take_waiting(context_.now, source.id)) {
      start(hop, source, waiting, plan);
    }
    share.want.kept = hop.gate.flowing(source.id) & ~lanes;
  }
  const bool withheld = edge.claim.kbps == 0 && edge.claim.wanted_kbps > 0;
  if (std::exchange(edge.withheld, withheld) != withheld) {
    context_.driver.trace({.kind = withheld ? TraceKind::kVideoWithheld : TraceKind::kVideoRestored,
                           .other = edge.child});
  }
  hop.gate.welcome_strangers(edge.wish.open && sources_.size() < kMaxSources);
  hop.gate.sweep(context_.now);
  hop.sender.set_sparing(edge.wish.sparing);
  hop.sparse = edge.wish.is_for_sound_only();
  hop.declines_sound = edge.wish.declines_sound;
  notices_.post(edge.child, Topic::kLineup, hop.sparse ? Lineup{} : lineup);
}

// A lane that has yet to arrive here will begin with a keyframe.
void Switchboard::start(Hop& hop, const Source& source, Lanes waiting, const Gate::Plan& plan) {
  const Time now = context_.now;
  const bool layered = source.is(Source::kLayered);
  const auto resumed = static_cast<Lanes>((waiting * 0b11) & plan.at_once);
  for (Stream* stream : streams_.live()) {
    const StreamName& name = stream->name();
    if (!stream->is_video() || source_of(name) != source.id || stream->silenced ||
        now - stream->last_released() > (layered ? kArriving : kDecodable)) {
      continue;
    }
    if ((resumed & bit_of(name.lane)) != 0) {
      pictures_.resume(hop, *stream);
    } else if ((waiting & bit_of(name.lane)) == 0) {
      continue;
    } else if (layered && hop.gate.flowing(source.id) != 0) {
      keyframes_.ask(*stream, stream->end());
    } else {
      if (!layered) hop.gate.open(now, name, 0);
      plan.squeezed || name.lane > 0 ? pictures_.restart(hop, *stream)
                                     : pictures_.start(hop, *stream);
    }
  }
}

// The demand ignores the limits of the links above, so that more comes as soon as they allow it.
void Switchboard::add_to_demand(const Claim& claim) {
  for (size_t index = 0; index < sources_.size(); ++index) {
    const Share& share = claim.shares[index];
    Want& want = demand_.wants[index];
    want.lanes |= fit(share.want.lanes, share.cap, sources_[index].offered);
    want.kept |= share.want.kept;
    want.resumed |= share.want.resumed;
    want.pinned = want.pinned || share.want.pinned;
  }
}

void Switchboard::order_from_senders() {
  for (auto want = demand_.wants.begin(); want != demand_.wants.end();) {
    const MemberId sender = want->id.member;
    Wish order{.open = demand_.open, .room = demand_.room, .largest = demand_.largest};
    for (; want != demand_.wants.end() && want->id.member == sender; ++want) {
      order.wants.push_back(*want);
    }
    // The room changes often, and is no news to the many whose pictures are not wanted.
    const bool is_idle =
        std::ranges::all_of(order.wants, [](const Want& one) { return one.lanes == 0; });
    if (is_idle && has_many_others(call_)) order.room = Wish{}.room;
    if (sender == self()) {
      take_order(sender, std::move(order));
    } else {
      notices_.post(sender, Topic::kOrder, order);
    }
  }
}

// A root keeps its own upload planned too, so that it is right as soon as the role moves.
void Switchboard::serve_root(const Allowance& upload) {
  Gate& gate = outlet_.upload_gate();
  if (is_root_) restate_upload();
  for (Source& own : own_) {
    const Source& source = *find_source(sources_, own.id);
    Share& share = upload_.shares[&source - sources_.data()];
    if (is_root_) share.cap = kBest;
    own.cap = cap_to_tell(own, share);
    own.set(Source::kTalking, false);
    if (share.refused()) own.set(share.narrow ? Stop::kRootsDownlink : Stop::kSendersUplink);
    const Lanes lanes = fit(share.want.lanes, share.cap, own.offered);
    gate.plan(context_.now, own.id,
              {.lanes = lanes,
               .kept = share.want.kept,
               .squeezed = !is_root_ && is_squeezed(upload_),
               .paused = own.is(Source::kStill)});
    const Lanes waiting = is_root_ ? 0 : gate.take_waiting(context_.now, own.id);
    for (size_t size = 0; size < kMaxLayers; ++size) {
      if ((waiting & studio_.running(own.id.track) & lanes_of_size(size)) != 0) {
        keyframes_.ask_sender(own.id, size);
      }
    }
    studio_.advise(own.id.track,
                   {.carried = static_cast<Lanes>(lanes | gate.flowing(own.id)),
                    .wanted = share.want.lanes,
                    .listeners_kbps = std::min(rate_of_step(order_.room), kAmplePictureKbps),
                    .on_stage = is_root_ ? source.is_on_stage() : share.on_stage,
                    .tile_kbps = is_root_ ? upload.essential : upload.grow});
  }
  gate.sweep(context_.now);
  if (!is_root_ && context_.place.root != kNobody && studio_.has_offered_lately()) {
    notices_.post(context_.place.root, Topic::kOffer, Lineup{.sources = own_});
  }
}

void Switchboard::note_shortages(const Claim& view) {
  const Place& place = context_.place;
  const auto note = [&](const SourceId& source, Stop stop) {
    const auto at = [&](ShortLink link, MemberId of) {
      shortages_.note(context_.now, source, link, of);
    };
    if (stop == Stop::kSendersUplink) at(ShortLink::kUplink, source.member);
    if (stop == Stop::kRootsDownlink) at(ShortLink::kDownlink, place.root);
    if (stop == Stop::kAboveParent) at(ShortLink::kUpstream, place.parent);
    if (stop == Stop::kParentsUplink) at(ShortLink::kUplink, place.parent);
    if (stop == Stop::kOwnDownlink) at(ShortLink::kDownlink, self());
  };
  for (const Source& own : own_) note(own.id, own.stop());
  for (size_t index = 0; index < sources_.size(); ++index) {
    const Source& source = sources_[index];
    const bool watched = source.id.member != self() && viewer_.watching().tiles > 0;
    if (watched && view.shares[index].on_stage) note(source.id, source.stop());
    for (const Edge& edge : edges_) {
      if (stop_to_tell(source, edge.claim.shares[index]) == Stop::kParentsUplink) {
        shortages_.note(context_.now, source.id, ShortLink::kUplink, self());
      }
    }
  }
  shortages_.sweep(context_.now);
}

bool Switchboard::narrow() const {
  return !is_root_ && (lineup_.narrow || viewer_.watching().max_kbps != 0);
}

std::vector<uint32_t> Switchboard::ceilings_kbps() const {
  std::vector<uint32_t> ceilings;
  for (const Edge& edge : edges_) {
    const Contact* child = transport_.find(edge.child);
    uint32_t kbps = edge.wish.open ? kNoLimit : audio_kbps();
    for (const uint32_t cap : {edge.wish.max_kbps, child ? child->profile.downlink_kbps : 0}) {
      if (cap != 0) kbps = std::min(kbps, cap);
    }
    if (kbps != kNoLimit) ceilings.push_back(kbps);
  }
  return ceilings;
}

}  // namespace lanternhall::media
