#pragma once

#include "runtime/state/database.h"

namespace lanternhall::keeper {

// When SQLite moves rows between pages, it leaves copies in the unused middle of each page, which
// `secure_delete` never reaches. From now on that part is zeroed as this connection writes a page
// to the main file.
void scrub_written_pages(Database& database);

}  // namespace lanternhall::keeper
