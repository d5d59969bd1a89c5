package seeded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
	"github.com/tessel-freight/tessel/internal/storage/store"
)

// catchUp is how long a healthy follower gets to apply what its leader has.
const catchUp = time.Second

// ending is how a healthy site stood at the end.
type ending struct {
	*site
	status   *tesselv1.SiteStatus
	subjects []*tesselv1.Description
}

// inspect demands that every site is healthy, and that no subject has work pending.
func (f *fleet) inspect(ctx context.Context, cluster *reach.Cluster) (endings []*ending, err error) {
	ctx, cancel := context.WithTimeout(ctx, scenario.Settling)
	defer cancel()
	for i, s := range f.sites {
		e := &ending{site: s}
		if err := syncx.Insist(ctx, lookEvery, func() error { return e.look(ctx, cluster, i) }); err != nil {
			return nil, fmt.Errorf("%s did not recover: %w", s.name, err)
		}
		endings = append(endings, e)
	}
	return endings, nil
}

// rebalancing is how long a healthy site may take to begin moving replicas to a server that has just restarted.
const rebalancing = 2500 * time.Millisecond

// look succeeds if a site is healthy and has the same replicas before and after its subjects are described.
func (e *ending) look(ctx context.Context, cluster *reach.Cluster, number int) (err error) {
	at := cluster.Sites[number]
	if e.status, err = healthOf(ctx, at); err != nil {
		return err
	}
	if err := survivesEachRoom(e.status); err != nil {
		return err
	}
	syncx.Sleep(ctx, rebalancing)
	e.subjects = nil
	for _, subject := range cluster.Plan.Sites[number].AllSubjects() {
		found, err := at.Client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: cluster.IDs[subject]})
		switch {
		case refusal.Is(err, refusal.NotFound):
		case err != nil:
			return err
		case found.InboxCount > 0 || found.OwesCount > 0 && cluster.Plan.CanAsk || slices.ContainsFunc(found.Owes, isOpen):
			return fmt.Errorf("%s, held by %q and pinned to %q, still has %v in its inbox and owes %v",
				found.Subject, found.Holder.GetName(), found.PinnedTo, found.Inbox, found.Owes)
		case found.QuestionsCount > 0:
			return fmt.Errorf("%s still waits on the questions %v, and has yet to answer %v", found.Subject, found.Asked, found.Unanswered)
		case len(found.Timers)+len(found.Parked) > 0 || found.ParkedCount+found.UndeliveredCount > 0:
			return fmt.Errorf("%s still has the timers %v, the parked work %v and the outbox %v", found.Subject, found.Timers, found.Parked, found.Undelivered)
		default:
			e.subjects = append(e.subjects, found)
		}
	}
	if err := e.checkListings(ctx, at.Client.API()); err != nil {
		return err
	}
	syncx.Sleep(ctx, catchUp)
	later, err := healthOf(ctx, at)
	if err == nil && !slices.EqualFunc(e.status.Shards, later.Shards, func(a, b *tesselv1.ShardStatus) bool { return slices.Equal(a.Replicas, b.Replicas) }) {
		return errors.New("its replicas keep being moved")
	}
	e.status = later
	return err
}

func isOpen(owed *tesselv1.Commitment) bool { return owed.State == tesselv1.CommitmentState_OPEN }

// compareReplicas opens the stores of the stopped servers. Every replica must
// have each journal, byte for byte, as far as it was described.
func (e *ending) compareReplicas(recall reach.Recall) error {
	first := map[string][]*tesselv1.JournalEntry{}
	for _, m := range e.machines {
		if m.stores() && m.installed {
			if err := e.compareWith(m, recall, first); err != nil {
				return fmt.Errorf("the replicas on %s: %w", m.cfg.Name, err)
			}
		}
	}
	return nil
}

func (e *ending) compareWith(m *machine, recall reach.Recall, first map[string][]*tesselv1.JournalEntry) error {
	stored, err := store.Open(store.Config{FS: m.last.memory, Dir: storeDir, SegmentDir: segmentDir, Site: e.name})
	if err != nil {
		return m.unlessScarred(err)
	}
	defer stored.Close()
	m.readsArchive(stored)
	for _, subject := range e.subjects {
		if !slices.Contains(e.status.Shards[subject.Shard].Replicas, m.cfg.Name) {
			continue
		}
		journal, err := readJournal(stored, recall, subject)
		if err != nil {
			return m.unlessScarred(fmt.Errorf("%s: %w", subject.Subject, err))
		}
		if last := len(journal) - 1; last >= 0 && !bytes.Equal(journal[last].Hash, subject.Hash) {
			return fmt.Errorf("entry %d of %s is not the one that its leader has", subject.Position, subject.Subject)
		}
		if first[subject.Subject] == nil {
			if err := checkLabels(subject, journal); err != nil {
				return err
			}
			first[subject.Subject] = journal
		}
		if !slices.EqualFunc(journal, first[subject.Subject], func(a, b *tesselv1.JournalEntry) bool { return bytes.Equal(a.Raw, b.Raw) }) {
			return fmt.Errorf("the journal of %s differs from another replica's", subject.Subject)
		}
	}
	return nil
}

func readJournal(stored *store.Store, recall reach.Recall, subject *tesselv1.Description) (journal []*tesselv1.JournalEntry, err error) {
	shard, err := stored.Shard(subject.Shard)
	if err != nil {
		return nil, err
	}
	for uint64(len(journal)) < subject.Position {
		read := &tesselv1.ReadJournalRequest{Subject: subject.Subject, After: uint64(len(journal)), Raw: true}
		page, err := recall.Read(read, func(read *tesselv1.ReadJournalRequest) (*tesselv1.JournalPage, error) {
			answer := shard.Query(&pb.Query{Query: &pb.Query_Journal{Journal: read}})
			if refused := answer.GetRefusal(); refused != nil {
				return nil, refused
			}
			return answer.GetJournal(), nil
		})
		if len(page.GetEntries()) == 0 {
			return nil, errors.Join(fmt.Errorf("it has %d of %d entries", len(journal), subject.Position), err)
		}
		journal = append(journal, page.Entries...)
	}
	return journal[:subject.Position], nil
}

// unlessScarred excuses a store that cannot be read where it was damaged. It may never give a wrong answer.
func (m *machine) unlessScarred(unreadable error) error {
	if m.scarred.Load() {
		return nil
	}
	return unreadable
}
