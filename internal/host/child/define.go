package child

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/subject"
)

var repeats = map[string]tesselv1.Repeat{"": tesselv1.Repeat_NEVER, "deduplicated": tesselv1.Repeat_DEDUPLICATED, "harmless": tesselv1.Repeat_HARMLESS}

// define checks the application's description, and makes its kinds.
func (a *App) define() (kinds []kind.Hosted, _ error) {
	d := a.description
	if d.Protocol != protocolVersion {
		return nil, fmt.Errorf("it speaks version %d of the protocol, and this host version %d", d.Protocol, protocolVersion)
	}
	if len(d.Kinds) == 0 {
		return nil, errors.New("it has no kind")
	}
	if err := subject.CheckLabel("its build", d.Build); err != nil {
		return nil, err
	}
	for _, definition := range d.Kinds {
		hosted, err := a.defineKind(definition)
		if err != nil {
			return nil, fmt.Errorf("kind %q: %w", definition.Name, err)
		}
		kinds = append(kinds, hosted)
	}
	return kinds, nil
}

func (a *App) defineKind(d kindDefinition) (kind.Hosted, error) {
	code := &tesselv1.KindCode{Name: d.Name, Commands: slices.Sorted(slices.Values(d.Commands)), DropsLateMessages: d.DropsLateMessages}
	k := &childKind{app: a, definition: d, code: code, actions: map[string]*actionDefinition{}, outline: outlineOf(a.description.Build, d)}
	k.trailer = k.outline.trailer()
	forReaders := *k
	forReaders.turn = readerTurn
	hosted := kind.Hosted{
		Kind: k, ForReaders: &forReaders, Code: code, Build: a.description.Build, Trouble: a.recentTrouble, Show: show, CopiesState: true,
		Maker: (a.files ^ xxhash.Sum64String(a.description.Build+k.outline.Kind)) | 1, SameState: sameState, OtherApply: k.otherApply,
		Performers: map[string]kind.Performer{}, Aliases: map[string]string{}, Limits: map[string]kind.Limits{}, Repeats: map[string]tesselv1.Repeat{},
		ReportWithin: map[string]time.Duration{}, Systems: map[string]kind.System{}, Internal: d.Internal, Away: a.awaitsChild,
	}
	mistakes := []error{subject.CheckLabel("the name", d.Name)}
	if d.Version == 0 || !json.Valid([]byte(d.Initial)) {
		mistakes = append(mistakes, errors.New("its state needs a version from 1, and an initial value"))
	}
	code.StateVersions = append(slices.Clone(d.Upgrades), d.Version)
	for _, command := range d.Commands {
		mistakes = append(mistakes, subject.CheckName("a command's name", command))
	}
	for _, e := range d.Events {
		mistakes = append(mistakes, declare(code, e, false))
	}
	for _, action := range d.Actions {
		mistakes = append(mistakes, declare(code, action.form, true), k.addAction(&hosted, action))
	}
	if code.SizeVT() > limits.DefinitionBytes {
		mistakes = append(mistakes, fmt.Errorf("its names take over %d bytes", limits.DefinitionBytes))
	}
	return hosted, errors.Join(mistakes...)
}

func (f form) names() []string { return append([]string{f.Name}, f.Aliases...) }

func declare(code *tesselv1.KindCode, f form, action bool) error {
	var newest uint32
	for newest+1 == f.Version || slices.Contains(f.Upgrades, newest+1) {
		newest++
	}
	if f.Version == 0 || int(newest) != len(f.Upgrades)+1 {
		return fmt.Errorf("%q is at version %d with upgrades from %v; together they must count from 1 with no gap", f.Name, f.Version, f.Upgrades)
	}
	(*kind.Forms)(&code.Writes).Add(action, f.Name, f.Version)
	for _, name := range f.names() {
		if err := subject.CheckName("the name of an event or action", name); err != nil {
			return err
		}
		(*kind.Forms)(&code.Reads).Add(action, name, newest)
	}
	return nil
}

func (k *childKind) addAction(hosted *kind.Hosted, action actionDefinition) error {
	if action.StartsOffline {
		action.OnBoard, action.Repeat = true, "harmless"
	}
	repeat, known := repeats[action.Repeat]
	calls := kind.Limits{MinCalls: action.MinCalls, MaxCalls: action.MaxCalls, LongestCall: time.Duration(action.LongestCallMS) * time.Millisecond}
	if !known || !calls.Valid() {
		return fmt.Errorf("action %q has an unknown repeat, a negative bound on its calls, or minCalls above maxCalls", action.Name)
	}
	within := time.Duration(action.ReportsWithinMS) * time.Millisecond
	if err := kind.CheckReportWithin(within); within != 0 && err != nil {
		return fmt.Errorf("action %q: reportsWithinMs: %w", action.Name, err)
	}
	if action.Stop && within == 0 {
		return fmt.Errorf("action %q has a stop, which is only for one with reportsWithinMs", action.Name)
	}
	system := kind.System{Name: action.System, KeyHome: action.KeyHome, Call: kind.PerformerAddress(action.Address), Window: time.Duration(action.RemembersKeysMS) * time.Millisecond}
	if err := system.CheckNames(); err != nil {
		return fmt.Errorf("action %q: %w", action.Name, err)
	}
	if err := kind.CheckWindow(system.Window); repeat == tesselv1.Repeat_DEDUPLICATED && err != nil {
		return fmt.Errorf("action %q is deduplicated, so it needs remembersKeysMs: %w", action.Name, err)
	}
	for _, alias := range action.Aliases {
		hosted.Aliases[alias] = action.Name
	}
	for _, name := range action.names() {
		k.actions[name], hosted.ReportWithin[name], hosted.Systems[name] = &action, within, system
		hosted.Performers[name], hosted.Limits[name], hosted.Repeats[name] = performer{k, action.Check, action.Stop}, calls, repeat
	}
	return nil
}
