#pragma once

#include "protocol/term_starts.h"
