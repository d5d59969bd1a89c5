package topology

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Of two histories, one halts. The server that hears the other may be the only one that can, so it passes on what it
// heard before it exits. Each of the rest judges that by its own map, as if it had heard the stranger (spec/removed.pml).

const (
	// haltFile says why a server may not go on. Only an operator removes it.
	haltFile = "halted"
	// wentBackFile has the time at which this disk last halted as gone back. It outlasts haltFile, and other old disks lack it.
	wentBackFile = "went-back"
	// tellTime bounds the wait for the others to have heard.
	tellTime = time.Second
)

const givenUp = " went on after an operator abandoned servers, and this server's disk is of the history that was given up"

// checkHistory halts a server that must give way to a stranger of which it knows.
func (k *Keeper) checkHistory(ctx context.Context, m *pb.SiteMap, view *membership.View) error {
	var strangers []*pb.Stranger
	for _, member := range view.Strangers {
		strangers = append(strangers, &pb.Stranger{Name: member.Link.Name, Presence: member.Presence})
	}
	k.mu.Lock()
	strangers = slices.AppendSeq(strangers, maps.Values(k.hearsay))
	k.mu.Unlock()
	for _, stranger := range strangers {
		if stranger.WentBack != "" {
			return k.halt(ctx, stranger, stranger.WentBack)
		}
		if why := k.whyGiveWay(m, stranger.Name, stranger.Presence); why != "" {
			return k.halt(ctx, stranger, stranger.Name+why)
		}
	}
	return nil
}

// WentBack halts every server that is heard, since something outside the site knows of steps that it has lost.
// It returns false if those are from before this disk last halted so, since an operator who starts it again has chosen it.
func (k *Keeper) WentBack(evidence string, at time.Time) bool {
	if !at.After(k.givenUp) {
		return false
	}
	until := max(time.Now().UnixMilli(), at.UnixMilli()+1)
	k.hearOfStranger(k.cfg.Roster.Name(), pb.Encode(&pb.Stranger{WentBack: evidence, WentBackUnixMs: until}))
	return true
}

// GivenUp is the time up to which an operator has chosen to do without what this disk lacks, or zero.
func (k *Keeper) GivenUp() time.Time { return k.givenUp }

// whyGiveWay returns "" if this server need not.
func (k *Keeper) whyGiveWay(m *pb.SiteMap, name string, other *pb.Presence) string {
	abandonments, lineage := k.self().Abandonments, m.LineageNow()
	switch {
	case other.GetClass() != tesselv1.HostClass_SERVER:
	case other.SiteId != m.SiteId:
		if m.Era == 0 && m.ID(name) == 0 && (k.foundsUnasked() && k.isFounder() || other.Lineage.GetFoundedUnixMs() < lineage.FoundedUnixMs) {
			return " has the data of an older site of this name, so this one was founded by mistake"
		}
	case abandonments.Forks(other.Abandonments):
		return whyYield(k.self().Presence, other)
	case !lineage.GivesWayTo(other.Lineage):
	case lineage.Forcings < other.Lineage.GetForcings():
		return givenUp
	default:
		return " knows of a server that joined the site, and this server's disk went on without it, so that disk is an old copy"
	}
	return ""
}

// whyYield judges two abandonments that know nothing of each other. A clock may be wrong, so no stored disk stops a site that is in use.
func whyYield(own, other *pb.Presence) string {
	byClocks := own.Dormant == other.Dormant
	switch {
	case byClocks && own.Abandonments.Last() <= other.Abandonments.Last():
		return givenUp + ", if the wall clocks were right: " + time.UnixMilli(own.Abandonments.Last()).UTC().Format(time.RFC3339) +
			" at this side's abandonment, and " + time.UnixMilli(other.Abandonments.Last()).UTC().Format(time.RFC3339) + " at the other's"
	case !byClocks && own.Dormant:
		return givenUp
	}
	return ""
}

// Halting reports whether this server is about to exit for another history, so that what it saved would be lost.
func (k *Keeper) Halting() bool { return k.halting.Load() }

// halt outlasts a restart, which might not hear the other side.
func (k *Keeper) halt(ctx context.Context, by *pb.Stranger, reason string) error {
	k.halting.Store(true)
	frame := pb.Encode(by)
	for name, member := range k.cfg.Roster.View().Heard {
		if member.Class == tesselv1.HostClass_SERVER && member.SiteId == k.Map().SiteId {
			k.cfg.Mesh.Send(name, membership.StrangerChannel, frame)
		}
	}
	err := k.cfg.Folder.Write(haltFile, []byte(reason))
	if err == nil && by.WentBack != "" {
		err = k.cfg.Folder.Write(wentBackFile, time.UnixMilli(by.WentBackUnixMs).UTC().AppendFormat(nil, time.RFC3339Nano))
	}
	ctx, cancel := context.WithTimeout(ctx, tellTime)
	defer cancel()
	k.cfg.Roster.CallRoll(ctx) // An exit drops the frames that are queued.
	return errors.Join(k.halted(reason), err)
}

// hearOfStranger keeps the word, since the map that it tells against may still be on its way.
func (k *Keeper) hearOfStranger(from string, frame []byte) {
	if stranger := new(pb.Stranger); stranger.UnmarshalVT(frame) == nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.hearsay[from] = stranger
		k.offers.Ring()
	}
}

func (k *Keeper) halted(reason string) error {
	return fmt.Errorf("the site has two histories: %s; nothing was deleted, and docs/reference/disks.md says how to choose one (this server does not start while %s exists)",
		reason, k.cfg.Folder.Path(haltFile))
}

func (k *Keeper) checkHalted() error {
	noted, _ := k.cfg.Folder.Read(wentBackFile)
	k.givenUp, _ = time.Parse(time.RFC3339Nano, string(noted)) // Without it the site halts again.
	reason, err := k.cfg.Folder.Read(haltFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(k.halted(string(reason)), err)
}
