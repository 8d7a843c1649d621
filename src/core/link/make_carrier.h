#pragma once

#include <functional>
#include <memory>

namespace lanternhall::link {

class Carrier;
struct CarrierParts;

// See carrier.h. An empty one stands for UDP.
using MakeCarrier = std::function<std::unique_ptr<Carrier>(const CarrierParts&)>;

}  // namespace lanternhall::link
