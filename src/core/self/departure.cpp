#include "core/self/departure.h"

namespace lanternhall {

void OwnDeparture::reach(Stage stage, Time now) {
  if (has_reached(stage)) return;
  if (stage != Stage::kGone) {
    began_at_ = std::min(began_at_, now);
  } else if (is_extended()) {
    last_write_by_ = now + leave_budget::kLastWriteAfterExtension;
  } else {
    last_write_by_ = std::min(began_at_, now) + leave_budget::kLastWrite;
  }
  stage_ = stage;
}

}  // namespace lanternhall
