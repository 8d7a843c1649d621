#include "core/base/wire.h"
