package main

import (
	"fmt"
	"math"
	"strings"
)

// target is a ratio that Tessel's median must reach. Above 1, Tessel is ahead.
type target struct {
	name string
	of   measure
	// against is a system or else, if fixed is set, names that figure.
	against string
	fixed   float64
	needs   float64
}

// The first release cannot tell a caller a settlement, so its rates for commitments are fixed: its best on such a machine, in thousands.
var targets = []target{
	{"commit_share", commitRate(commitTest), "150,000/s", 150, 1},
	{"commit_ratio", commitRate(commitTest), postgres, 0, 2},
	{"http_gain", commitRate(httpTest), "the first release's 19,500/s", 19.5, 3},
	{"http_keys_gain", commitRate(httpKeysTest), "the first release's 13,600/s", 13.6, 2},
	{"peak_gain", peakRate, baseline, 0, 2.2},
	{"peak_ratio", peakRate, postgres, 0, 2.5},
	{"wait_ratio", worstP99, postgres, 0, 2},
}

func (all results) ratio(t target) float64 {
	ours, theirs := median(all.values(tessel, t.of)), t.fixed
	if theirs == 0 {
		theirs = median(all.values(t.against, t.of))
	}
	if t.of.test == waitsTest {
		return theirs / ours
	}
	return ours / theirs
}

// verdict has a line for each target, and one for all of them.
func (all results) verdict(t terms) (lines string, met bool) {
	var text strings.Builder
	gap, met := all.gap(t), true
	for _, target := range targets {
		ratio := all.ratio(target)
		shown, word := fmt.Sprintf("%.2f", math.Floor(ratio*100)/100), "met" // A miss must not round up to the target.
		switch {
		case math.IsNaN(ratio):
			shown, word = "-", "not measured"
		case ratio < target.needs:
			word = "missed"
		}
		met = met && ratio >= target.needs
		fmt.Fprintf(&text, "%s=%s (to %s, needs %g): %s\n", target.name, shown, target.against, target.needs, word)
	}
	switch {
	case gap != "":
		return text.String() + "targets not shown, as " + gap, false
	case met:
		return text.String() + "targets met", true
	}
	return text.String() + "targets missed, or not measured", false
}

// gap says why these runs cannot show that the targets are met, if so.
func (all results) gap(t terms) string {
	switch {
	case all.failures() > 0:
		return fmt.Sprintf("%d of the runs failed", all.failures())
	case t.Cores != targetCores || t.Subjects < targetSubjects || t.Rate != targetRate:
		return "the cores, subjects or rate are not theirs"
	case min(t.Peak, t.PeerPeak) < targetHold:
		return fmt.Sprintf("the peak was held for under %v", targetHold)
	}
	return ""
}
