#pragma once

namespace tideline {

// From now on report() never waits: a thread writes its lines to standard error. While a mebibyte of them is
// not taken, further lines are dropped and counted. Call it once.
void report_in_background();

}  // namespace tideline
