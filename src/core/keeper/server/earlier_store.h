#pragma once

#include "core/keeper/server/records.h"

namespace lanternhall::keeper {

// Store 2 could find only the items of a record's present log, so it erased no others. This reads
// its whole journal once, links each record's items, and counts their bytes anew.
void migrate_store_2(Journal& journal, Records& records, Time now);

}  // namespace lanternhall::keeper
