#pragma once

#include "core/keeper/server/copier.h"

namespace lanternhall::keeper {

// Another server of the keeper. Each follows the other's journal from a cursor on its own disk, and
// copies what it lacks. A cursor passes a row only with all that the row's record then held, so an
// old disk has an old cursor, and reads again whatever it may have lost.
class Partner {
 public:
  Partner(ServerContext& context, size_t index);

  PartnerLink& link() { return link_; }
  Copier& copier() { return copier_; }

  // This run has all that the partner had when it first heard of this run.
  bool is_caught_up() const { return caught_up_; }
  // It has told how far it has ever seen this disk.
  bool has_examined_disk() const { return examined_; }
  bool serves() const { return serves_; }
  bool is_restored() const { return is_restored_; }

  void on_datagram(const Header& header, ByteView datagram);
  void poll(Alarm& alarm);

 private:
  Meta::Partner& stored() { return context_.journal.edit_meta().partners[link_.partner()]; }
  void on(const Greeting& /*greeting*/) {}
  void on(const Follow& follow);
  void on(const Notices& notices);
  void on(const auto& message) { copier_.on(message); }
  void take(const Notices::Notice& notice);
  void tell(const Cursor& asked);
  void move_cursor();

  ServerContext& context_;
  PartnerLink link_;
  Copier copier_{context_, link_};
  bool serves_ = false;
  bool is_restored_ = false;

  // Of the partner's journal.
  Cursor taken_;  // its notices so far are acted on, or being
  Cursor asked_;
  std::optional<RowId> catch_up_through_;
  bool caught_up_ = false;
  Time follow_at_ = kLongAgo;
  Time save_at_ = kNever;

  // Of this server's.
  bool examined_ = false;
  std::optional<RowId> told_;  // while the partner is at its end, and is told of new rows unasked
  Time tell_at_ = kNever;
};

}  // namespace lanternhall::keeper
