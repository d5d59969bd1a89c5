package topology

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cluster/membership"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// Two abandonments that know nothing of each other begin two histories, and no log or map shows which is the later.
// So every server keeps a list of those that it has heard of. The map cannot, since it may have no control group.

// AbandonmentsFile holds the list.
const AbandonmentsFile = "abandonments"

var errOtherAbandonment = errors.New("another abandonment came between; give the command again")

// NextAbandonment returns the site's list, with one more. A forced log leaps as often as the list is long. So the list also
// counts the leaps that logs have from a backup or from an earlier release, or two abandonments could end at the same indexes.
func (k *Keeper) NextAbandonment(at time.Time) *pb.Abandonments {
	view := k.cfg.Roster.View()
	known, now := k.heardAbandonments(view), at.UnixMilli()
	// A shard that goes on empty has only this time to put its epochs above those of earlier losses.
	if last := max(known.Last(), int64(k.Map().GetEra())); now <= last {
		now = last + pb.LeastEpochLeap
	}
	next, count := &pb.Abandonments{UnixMs: slices.Clone(known.GetUnixMs())}, uint64(len(known.GetUnixMs()))
	for i, group := range k.Map().GetGroups() {
		count = max(count, group.Forcings, view.Forcings[i])
	}
	for uint64(len(next.UnixMs)) <= count {
		next.UnixMs = append(next.UnixMs, max(now, next.Last()+1))
	}
	return next
}

// Abandonments counts those that this server knows of.
func (k *Keeper) Abandonments() uint64 { return uint64(len(k.self().GetAbandonments().GetUnixMs())) }

// LastLoss is the time of the latest restore or abandonment that this server knows of, in Unix milliseconds, or 0.
func (k *Keeper) LastLoss() int64 {
	return max(k.self().GetAbandonments().Last(), int64(k.Map().GetEra()))
}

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
	if err := k.cfg.Folder.Save(AbandonmentsFile, list); err != nil {
		return err
	}
	k.cfg.Roster.Announce(func(p *pb.Presence) { p.Abandonments = list })
	return nil
}

// StoredAbandonments returns a folder's list, or nil if it has none.
func StoredAbandonments(folder *datadir.Folder, log *slog.Logger) (*pb.Abandonments, error) {
	stored := new(pb.Abandonments)
	if found, err := readFile(folder, log, AbandonmentsFile, stored); !found {
		return nil, err
	}
	return stored, nil
}

func (k *Keeper) loadAbandonments() error {
	stored, err := StoredAbandonments(k.cfg.Folder, k.cfg.Log)
	if stored != nil {
		k.cfg.Roster.Announce(func(p *pb.Presence) { p.Abandonments, p.Dormant = stored, true })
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
		if k.self().GetDormant() && slices.ContainsFunc(view.Leaders, func(l membership.Leader) bool { return l.Term != 0 }) {
			k.cfg.Roster.Announce(func(p *pb.Presence) { p.Dormant = false })
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}
