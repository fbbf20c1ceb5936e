package backup

import "net/url"

// legacyOptions are sent only by the commands of release 7a90b46 and earlier, which call neither beginPath nor finishPath.
type legacyOptions struct {
	// Only the samples in [minTime, maxTime] are saved.
	minTime, maxTime int64
	// historyEnd is the time through which the source has evaluated its rules, or 0 if that is not known yet.
	historyEnd int64
	// isProgress makes the watermark follow the samples.
	isProgress bool
}

func parseLegacyOptions(form url.Values) (options restoreOptions, err error) {
	var isProgress, isUnstored int64
	targets := map[string]*int64{"min_time": &options.minTime, "max_time": &options.maxTime, "progress": &isProgress}
	if form.Has("history_end") { // Releases before 7a90b46 send none of these.
		targets["history_end"], targets["unstored"], targets["label_settings"] = &options.historyEnd, &isUnstored, &options.labelSettings
	}
	err = parseIntegers(form, targets)
	options.skipsHistory, options.isProgress, options.isUnstored = true, isProgress != 0, isUnstored != 0
	return options, err
}
