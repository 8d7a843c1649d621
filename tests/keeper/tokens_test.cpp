#include <gtest/gtest.h>

#include "keeper/bed.h"

namespace lanternhall::keeper::testing {
namespace {

TEST(Tokens, OneServerThatKeepsARevokedTokenStartsNoCall) {
  Bed bed(3, 1, {.tokens = {"leaked"}});
  for (const size_t server : {0, 1}) bed.server(server).server()->set_tokens({"new"});
  const auto starts_with = [&](std::string_view token) {
    ClientConfig config = bed.config_of(1);
    config.permit = permit_for(bed.suite, token, config.record);
    Member& founder = bed.add(config);
    const bool has_started = founder.create();
    founder.is_up = false;
    bed.run_for(2s);
    return has_started;
  };
  for (int attempt = 0; attempt < 3; ++attempt) EXPECT_FALSE(starts_with("leaked"));
  EXPECT_TRUE(starts_with("new"));
}

}  // namespace
}  // namespace lanternhall::keeper::testing
