// The log that a leap skips, thinned: from the node's old segments up to their end, and from a member after
// that.
#pragma once

#include "log/log.h"
#include "pages/missed_edits.h"

namespace tideline {

// Takes a request to answer_about_missed_log() on that member.
using AskAboutMissedLog = std::function<Result<Bytes>(ByteView request, const std::stop_token&)>;

// Just before a whole node leaps to `target`, with its cache closed. The member keeps that log from then on.
[[nodiscard]] Result<std::unique_ptr<MissedLog>> reserve_missed_log(const Control& control, Log& log,
                                                                    Lsn target, AskAboutMissedLog ask,
                                                                    const std::stop_token& stop);

// `keep` hears from where the asker still needs the log, or that it needs no more.
[[nodiscard]] Result<Bytes> answer_about_missed_log(Log& log, ByteView request,
                                                    const std::function<Result<>(std::optional<Lsn>)>& keep);

}  // namespace tideline
