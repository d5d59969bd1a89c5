package main

import (
	"cmp"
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
	// wait means that less is better.
	wait bool
}

// The baseline is version 4. Under overload, Tessel is held against its own peak.
var targets = []target{
	{name: "commit_gain", of: commitRate(commitTest), against: baseline, needs: 2},
	{name: "commit_ratio", of: commitRate(commitTest), against: postgres, needs: 2},
	{name: "keys_gain", of: commitRate(keysTest), against: baseline, needs: 2},
	{name: "keys_ratio", of: commitRate(keysTest), against: postgres, needs: 2},
	{name: "http_keys_gain", of: commitRate(httpKeysTest), against: baseline, needs: 1.6},
	{name: "peak_gain", of: peakRate, against: baseline, needs: 1.3},
	{name: "peak_ratio", of: peakRate, against: postgres, needs: 2.5},
	{name: "wait_ratio", of: worstP99, against: postgres, needs: 2, wait: true},
	{name: "overload_share", of: commitRate(overloadTest), against: tessel, needs: 0.8},
	{name: "overload_keys_share", of: commitRate(overloadKeysTest), against: tessel, needs: 0.8},
	{name: "recovery_ratio", of: afterwards(overloadTest), against: "2 s", fixed: 2000, needs: 1, wait: true},
	{name: "recovery_keys_ratio", of: afterwards(overloadKeysTest), against: "2 s", fixed: 2000, needs: 1, wait: true},
}

func (all results) ratio(t target) float64 {
	ours, theirs := median(all.values(tessel, t.of)), t.fixed
	if like := t.of; theirs == 0 {
		like.test = cmp.Or(overloads[like.test], like.test)
		theirs = median(all.values(t.against, like))
	}
	if t.wait {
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
