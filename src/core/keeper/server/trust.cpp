#include "core/keeper/server/trust.h"

#include <utility>

namespace lanternhall::keeper {

Trust::Trust(ServerContext& context, std::deque<Partner>& partners)
    : context_(context), partners_(partners) {}

void Trust::start() {
  const ServerConfig& config = context_.config;
  const Meta::Custodies& stored = context_.journal.meta().custodies;
  context_.is_resuming = config.custody != 0 && stored.of[config.server] == config.custody;
  context_.has_whole_disk = context_.is_lone() && context_.is_resuming;
  for (Partner& partner : partners_) {
    if (config.restore || (context_.is_resuming && !stored.bound[partner.index()]))
      partner.pledge().annul();
  }
  if (!context_.is_resuming) context_.journal.commit_meta().custodies = {};
  if (config.restore) grant();
}

// Whether no server has its original disk. Restored copies and empty disks together may lack
// something that was confirmed.
bool Trust::lacks_original() const {
  const auto is_copied = [](const Partner& one) { return one.posture().is_copy; };
  const auto is_original = [&](const Partner& one) {
    return !is_copied(one) && !one.posture().is_distrusted;
  };
  return std::ranges::none_of(partners_, is_original) &&
         (is_copy() ||
          (context_.journal.meta().distrusted && std::ranges::any_of(partners_, is_copied)));
}

bool Trust::is_whole() const {
  return !lacks_original() && std::ranges::all_of(partners_, &Partner::is_caught_up);
}

bool Trust::counts_with(const Partner& partner) const {
  return partner.posture().counts_you && !partner.third().pledge().binds();
}

bool Trust::is_stranded() const {
  return std::ranges::any_of(partners_, [this](const Partner& partner) {
    return partner.is_heard() && partner.serves() && !counts_with(partner) &&
           partner.third().is_silent();
  });
}

bool Trust::has_retired() const {
  return !may_answer() || std::ranges::none_of(partners_, &Partner::is_heard) ||
         std::ranges::any_of(partners_, [](const Partner& one) {
           return one.pledge().is_given() && one.pledge().is_held();
         });
}

// A server with an empty disk ignores a dismissal, since it may be waiting for that lone server to
// grow into a group again.
void Trust::on_dismissal(ByteView datagram) {
  if (partners_.empty() || !context_.notary.accepts_dismissal(partners_[0].own_salt(), datagram))
    return void(++context_.counters.malformed);
  const Meta& meta = context_.journal.meta();
  if (!meta.distrusted && !meta.is_superseded) context_.journal.commit_meta().is_superseded = true;
}

// Trusts a partner that the operator has restored. If that partner has restarted since, it may be
// on an old disk itself, and its word then counts only for a server that cannot have answered
// clients beside it.
void Trust::take_operators_word(Partner& partner) {
  Journal& journal = context_.journal;
  if (may_answer() || !partner.is_caught_up() || !partner.posture().is_restored) return;
  if (!partner.serves() && !journal.meta().distrusted && context_.era() == first_era_) return;
  journal.commit_meta().distrusted = false;
  partner.third().pledge().annul();
  grant();
  partner.attest();
}

// The third has time to answer first, since a run that is attested to may be bound by a pledge.
void Trust::take_attestation(Partner& partner) {
  if (context_.is_trusted || !partner.has_attested() || !partner.third().is_silent()) return;
  if (is_copy() && partner.posture().is_copy) return;
  partner.third().pledge().annul();
  if (partner.pledge().binds()) partner.pledge().give();
  grant();
}

// A run on another machine has met this partner, unless the third could attest to it.
void Trust::resume_beside(const Partner& partner) {
  const Partner& third = partner.third();
  if (!context_.is_resuming || !partner.is_caught_up() || !partner.knows_custody() ||
      !third.is_silent() || context_.journal.meta().custodies.bound[third.index()])
    return;
  context_.is_resuming = false;
  context_.is_trusted = true;
}

// Receipts have had their time to expose this disk, so the next run on this machine needs none.
void Trust::store_lone_custody(Alarm& alarm) {
  Journal& journal = context_.journal;
  if (journal.meta().custodies.of[0] == context_.config.custody) return;
  const Time due = context_.started + kReceiptsWithin;
  if (context_.now < due && context_.era() != journal.run()) return alarm.no_later_than(due);
  journal.edit_meta().custodies.of[0] = context_.config.custody;
  journal.save_soon();
}

void Trust::store_custody() {
  if (!context_.is_trusted) return;
  Meta::Custodies custodies = context_.journal.meta().custodies;
  custodies.of[context_.config.server] = context_.config.custody;
  for (const Partner& partner : partners_)
    custodies.bound[partner.index()] = partner.pledge().binds();
  if (custodies != context_.journal.meta().custodies)
    context_.journal.commit_meta().custodies = custodies;
  if (!stored_in_) stored_in_ = context_.journal.meta_batch();
}

// The pledges on this disk may have been withdrawn since, unless it holds that of the partner which
// attested to it.
void Trust::grant() {
  context_.is_resuming = false;
  if (std::exchange(context_.is_trusted, true)) return;
  for (Partner& partner : partners_) {
    if (!partner.pledge().is_given()) partner.release();
    if (!partner.is_caught_up()) partner.note_custody(0);
  }
}

// While a pledge is in force, the loss of its holder stops all calls. So none is given merely
// because one link is bad.
void Trust::review_pledge(Partner& partner) {
  Partner& third = partner.third();
  const bool is_needed =
      (is_retiring_ || third.is_silent()) && partner.is_heard() && partner.posture().takes_pledge;
  const bool third_is_back = third.is_heard() || (partner.is_heard() && partner.serves() &&
                                                  !partner.posture().misses_third);
  if (is_needed && may_answer() && !third.pledge().binds()) {
    partner.pledge().give();
    third.release();
  } else if (!partner.pledge().is_given() || (third_is_back && !is_retiring_)) {
    partner.pledge().withdraw();
  }
}

// A server takes a pledge only after a trial write, since a holder whose disk fails could never
// release it.
bool Trust::takes_pledge_of(const Partner& partner) {
  Journal& journal = context_.journal;
  std::optional<BatchId>& trial = trial_batches_[partner.index()];
  const Posture& theirs = partner.posture();
  const Partner& third = partner.third();
  // A run that has just begun learns from its partner how long the third has been away.
  const bool is_long_gone = context_.now >= third.heard_at() + context_.config.pledge_after ||
                            (theirs.takes_pledge && !is_retiring_);
  if (!partner.is_heard() ||
      !(theirs.is_retiring || (theirs.misses_third && third.is_silent() && is_long_gone))) {
    trial.reset();
  } else if (!trial) {
    journal.hurry();
    trial = journal.open_batch();
  }
  return trial && journal.durable_batch() >= *trial;
}

void Trust::publish(Partner& partner) {
  Partner& third = partner.third();
  const Posture& theirs = partner.posture();
  const bool needs_relay = partner.is_heard() && !theirs.serves && theirs.misses_third;
  third.ask_on_behalf_of(needs_relay ? partner.run() : 0);
  if (needs_relay && third.has_answered_for_third() && !lacks_original()) partner.attest();

  const Meta& meta = context_.journal.meta();
  const bool counts = !third.pledge().binds();
  context_.runs.of[partner.index()] = counts ? partner.run() : 0;
  partner.set_own_posture({.serves = may_answer(),
                           .is_restored = meta.is_restored,
                           .is_distrusted = meta.distrusted,
                           .began_alone = meta.began_alone,
                           .misses_third = third.is_silent(),
                           .counts_you = counts,
                           .is_retiring = is_retiring_,
                           .takes_pledge = takes_pledge_of(partner),
                           .is_copy = is_copy()});
}

void Trust::review(Alarm& alarm) {
  Journal& journal = context_.journal;
  for (Partner& partner : partners_) {
    take_operators_word(partner);
    take_attestation(partner);
    resume_beside(partner);
    if (!partner.is_silent()) alarm.no_later_than(partner.silent_at());
  }
  if (!is_placed() && std::ranges::all_of(partners_, &Partner::is_caught_up) &&
      std::ranges::all_of(partners_, &Partner::knows_our_placement))
    journal.commit_meta().placed = context_.config.placement;
  const bool is_settled = std::ranges::all_of(partners_, [this](const Partner& partner) {
    return partner.is_silent() || counts_with(partner);
  });
  if (is_whole() && is_settled) {
    grant();
    if (journal.meta().distrusted) journal.commit_meta().distrusted = false;
  }
  for (Partner& partner : partners_) {
    if (context_.is_trusted || is_whole()) review_pledge(partner);
    const Meta& meta = journal.meta();
    if (may_answer() && partner.serves() && (meta.is_restored || meta.began_alone)) {
      Meta& settled = journal.commit_meta();
      settled.is_restored = settled.began_alone = false;
    }
  }
  context_.is_lone() ? store_lone_custody(alarm) : store_custody();
  for (Partner& partner : partners_) publish(partner);
}

}  // namespace lanternhall::keeper
