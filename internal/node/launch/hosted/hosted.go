// Package hosted lists the kinds that a process runs. It is apart from launch so that a tractor links no server.
package hosted

import (
	"fmt"
	"slices"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/host/child"
	"github.com/tessel-freight/tessel/internal/node/config"
)

// WithLog puts the built-in kind before the application's.
func WithLog(listed map[string]config.Target, kinds []tessel.Hostable) []tessel.Hostable {
	targets := map[string]builtin.Target{}
	for name, target := range listed {
		targets[name] = builtin.Target{
			URL: target.URL, MovedFrom: target.MovedFrom, CheckURL: target.CheckURL, StopURL: target.StopURL, Timeout: target.Timeout, QuoteKey: target.QuoteKey, ReuseConnections: target.ReuseConnections,
			MinCalls: target.MinCalls, MaxCalls: target.MaxCalls, TryLater: target.TryLater, CancelOn: target.CancelOn, Repeat: config.Repeats[target.Repeat], Counts: target.URL == config.CounterURL,
			StartsOffline: target.StartsOffline, ReportWithin: target.ReportWithin, AcceptedIsDone: target.AcceptedIsDone, DoubtOn: target.DoubtOn, TotalCalls: target.TotalCalls,
			System: target.System, KeyHome: target.KeyHome, RemembersKeys: target.RemembersKeys,
		}
	}
	return append([]tessel.Hostable{builtin.Log(targets)}, kinds...)
}

// Start converts a list of kinds, and adds those of the app, which is nil if it has no path.
func Start(kinds []tessel.Hostable, settings child.Config) (hosted []kind.Hosted, app *child.App, err error) {
	for _, k := range kinds {
		hosted = append(hosted, k.Hosted())
	}
	if settings.Path != "" {
		app, err = child.Start(settings)
	}
	for _, own := range app.Kinds() {
		if slices.ContainsFunc(hosted, func(other kind.Hosted) bool { return other.Kind.Name() == own.Kind.Name() }) {
			app.Close()
			return nil, nil, fmt.Errorf("the app %s: there is a kind %q already", settings.Path, own.Kind.Name())
		}
		hosted = append(hosted, own)
	}
	return hosted, app, err
}
