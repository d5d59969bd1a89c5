package topology

import (
	"context"
	"errors"
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

// Two abandonments that know nothing of each other begin two histories, and no log or map shows which is the later.
// So every server keeps a list of those that it has heard of. The map cannot, since it may have no control group.

const abandonmentsFile = "abandonments"

var errOtherAbandonment = errors.New("another abandonment came between; give the command again")

// NextAbandonment returns the site's list, with one more.
func (k *Keeper) NextAbandonment() *pb.Abandonments {
	known, now := k.heardAbandonments(k.cfg.Roster.View()), k.cfg.Clock.Now().UnixMilli()
	return &pb.Abandonments{UnixMs: append(slices.Clone(known.GetUnixMs()), max(now, known.Last()+1))}
}

// Abandonments counts those that this server knows of.
func (k *Keeper) Abandonments() uint64 { return uint64(len(k.self().GetAbandonments().GetUnixMs())) }

// NoteAbandonments stores a list, unless this server knows all of it. It must come before a group is forced.
func (k *Keeper) NoteAbandonments(list *pb.Abandonments) error {
	k.noting.Lock()
	defer k.noting.Unlock()
	own := k.self().Abandonments
	if own.Forks(list) {
		return errOtherAbandonment
	}
	if list.Last() <= own.Last() {
		return nil
	}
	if err := k.cfg.Folder.Save(abandonmentsFile, list); err != nil {
		return err
	}
	k.cfg.Roster.Announce(func(p *pb.Presence) { p.Abandonments = list })
	return nil
}

func (k *Keeper) loadAbandonments() error {
	stored := new(pb.Abandonments)
	found, err := k.read(abandonmentsFile, stored)
	if found {
		k.cfg.Roster.Announce(func(p *pb.Presence) { p.Abandonments = stored })
	}
	return err
}

func (k *Keeper) heardAbandonments(view *membership.View) (latest *pb.Abandonments) {
	for _, member := range view.Heard {
		if member.Class == tesselv1.HostClass_SERVER && k.Map() != nil && member.SiteId == k.Map().SiteId && member.Abandonments.Last() > latest.Last() {
			latest = member.Abandonments
		}
	}
	return latest
}

func (k *Keeper) followAbandonments(ctx context.Context) {
	for {
		view, changed := k.cfg.Roster.Watch()
		if err := k.NoteAbandonments(k.heardAbandonments(view)); err != nil {
			k.cfg.Log.Warn("storing the site's abandonments", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}
