// Package audit copies every journal and commitment into the record, through
// the public API, once a run has settled.
package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/sim/reach"
	"github.com/tessel-freight/tessel/internal/sim/record"
)

const (
	workers = 64
	parts   = 16
	// maxListings is how often a subject's commitments are listed while its journal keeps growing.
	maxListings = 100
)

// Auditor makes one audit.
type Auditor struct {
	Cluster *reach.Cluster
	Record  *record.Record
	// AtRest, if set, runs once no message or timer is left, and before the commitments are listed.
	AtRest Intervention
	// Entries counts the entries that have been read.
	Entries atomic.Int64
	// Hosts is, after Run, who has run each subject.
	Hosts [][]Tenure

	writers [parts]*record.Writer
	copies  []journalCopy
}

// Intervention returns the subjects whose journals it may have added to.
type Intervention func(context.Context, *reach.Cluster) (changed []uint32, err error)

// journalCopy is how far a subject's journal has been copied.
type journalCopy struct {
	position uint64
	// owed counts the commitments that it leaves unsettled.
	owed int
	post post
}

// Tenure is a host's time with a subject, which lasts until the next tenure.
type Tenure struct {
	// Host is empty while no one holds the subject.
	Host string
	// From is by the wall clock of Writer, which may have jumped.
	From   record.Time
	Writer string
}

// Run makes the audit. Each call to the cluster has 30 s to succeed.
func (a *Auditor) Run(ctx context.Context) (err error) {
	for i := range a.writers {
		if a.writers[i], err = a.Record.Create(fmt.Sprintf("audit-%d", i+1), record.Journals); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, a.writers[i].Close()) }()
	}
	subjects := make([]uint32, len(a.Cluster.IDs))
	for i := range subjects {
		subjects[i] = uint32(i)
	}
	a.Hosts, a.copies = make([][]Tenure, len(subjects)), make([]journalCopy, len(subjects))
	if err := a.copyJournals(ctx, subjects); err != nil {
		return err
	}
	if err := a.awaitMail(ctx); err != nil {
		return err
	}
	if err := a.intervene(ctx); err != nil {
		return err
	}
	part, err := a.Record.Create("audit", record.Live)
	if err != nil {
		return err
	}
	if err = a.copyAllRejected(ctx, part); err == nil {
		err = a.copyCommitments(ctx, part)
	}
	if err == nil {
		owing := slices.DeleteFunc(subjects, func(subject uint32) bool { return a.copies[subject].owed == 0 })
		err = reach.Each(ctx, workers, owing, func(ctx context.Context, _ int, subject uint32) error { return a.copyOwing(ctx, subject, part) })
	}
	if err == nil {
		err = a.noteExpired(ctx, part)
	}
	if err == nil {
		part.Write(&record.Audited{At: a.Cluster.Now()})
	}
	return errors.Join(err, part.Close())
}

// noteExpired tells the checker which settled commitments the listings may have left out.
func (a *Auditor) noteExpired(ctx context.Context, part *record.Writer) error {
	for number, id := range a.Cluster.IDs {
		if site := a.Cluster.Home(uint32(number)); site.Recall != nil {
			found, err := site.Client.API().Describe(ctx, &tesselv1.DescribeRequest{Subject: id})
			if err != nil && !refusal.Is(err, refusal.NotFound) {
				return err
			}
			part.Write(&record.Expired{Subject: uint32(number), Through: found.GetHistoryBegins().GetAfter()})
		}
	}
	return nil
}

func (a *Auditor) intervene(ctx context.Context) error {
	if a.AtRest == nil {
		return nil
	}
	changed, err := a.AtRest(ctx, a.Cluster)
	if err != nil {
		return err
	}
	return a.copyJournals(ctx, changed)
}

func (a *Auditor) copyJournals(ctx context.Context, subjects []uint32) error {
	return reach.Each(ctx, workers, subjects, func(ctx context.Context, _ int, subject uint32) error { return a.copyJournal(ctx, subject) })
}

// copyJournal goes on from where the last call for the subject ended.
func (a *Auditor) copyJournal(ctx context.Context, subject uint32) error {
	site, part := a.Cluster.Home(subject), a.writers[subject%parts]
	request := &tesselv1.ReadJournalRequest{Subject: a.Cluster.IDs[subject], Raw: true, After: a.copies[subject].position}
	for {
		copied := record.Journal{Subject: subject, Began: site.Now()}
		page, err := site.API().ReadJournal(ctx, request)
		if err != nil && !refusal.Is(err, refusal.NotFound) {
			return fmt.Errorf("reading the journal of %s: %w", request.Subject, err)
		}
		for _, entry := range page.GetEntries() {
			copied.Entries = append(copied.Entries, record.Link{Raw: entry.Raw, Hash: entry.Hash})
			a.noteHost(subject, entry.Entry)
			a.copies[subject].note(entry.Entry)
		}
		if len(copied.Entries) > 0 {
			request.After = max(page.Entries[len(page.Entries)-1].Entry.GetPosition(), request.After+1)
		}
		copied.Complete = request.After >= page.GetHead()
		part.Write(&copied)
		a.Entries.Add(int64(len(copied.Entries)))
		switch {
		case copied.Complete:
			return nil
		case len(copied.Entries) == 0:
			return fmt.Errorf("the journal of %s has %d entries, but none after %d can be read", request.Subject, page.Head, request.After)
		}
	}
}

func (c *journalCopy) note(entry *tesselv1.Entry) {
	c.position = entry.GetPosition()
	c.post.note(entry)
	for _, change := range entry.GetCommitments() {
		if change.GetOpen() != nil {
			c.owed++
		} else if change.GetSettle() != nil {
			c.owed--
		}
	}
}

func (a *Auditor) noteHost(subject uint32, entry *tesselv1.Entry) {
	hosts := &a.Hosts[subject]
	if begin := entry.GetBegin(); begin != nil && entry.Retires == nil {
		name := begin.Host.GetName()
		*hosts = append(*hosts, Tenure{Host: name, From: record.TimeOf(entry.Time.AsTime()), Writer: name})
	}
	if (entry.GetHandOver() != nil || entry.GetRetires() != nil) && len(*hosts) > 0 {
		*hosts = append(*hosts, Tenure{From: record.TimeOf(entry.Time.AsTime()), Writer: (*hosts)[len(*hosts)-1].Host})
	}
}

// copyCommitments leaves out the subjects that still owe something.
func (a *Auditor) copyCommitments(ctx context.Context, part *record.Writer) error {
	numbers := make(map[string]uint32, len(a.Cluster.IDs))
	for number, id := range a.Cluster.IDs {
		numbers[id] = uint32(number)
	}
	return reach.Each(ctx, workers, a.Cluster.Sites, func(ctx context.Context, _ int, site *reach.Site) error {
		err := site.Commitments(ctx, new(tesselv1.ListCommitmentsRequest), func(commitment *tesselv1.Commitment) error {
			subject, simulated := numbers[commitment.Subject]
			if !simulated || a.copies[subject].owed != 0 {
				return nil
			}
			raw, err := commitment.MarshalVT()
			part.Write(&record.Commitment{Subject: subject, Raw: raw})
			return err
		})
		if err != nil {
			return fmt.Errorf("listing the commitments of %s: %w", site.Name, err)
		}
		return nil
	})
}

// copyOwing lists the commitments of a subject that may settle one at any time.
// If its journal has not grown afterwards, list and journal show the same moment.
func (a *Auditor) copyOwing(ctx context.Context, subject uint32, part *record.Writer) error {
	id := a.Cluster.IDs[subject]
	for range maxListings {
		var list []record.Commitment
		if err := a.Cluster.Home(subject).Commitments(ctx, &tesselv1.ListCommitmentsRequest{Subject: id}, func(commitment *tesselv1.Commitment) error {
			raw, err := commitment.MarshalVT()
			list = append(list, record.Commitment{Subject: subject, Raw: raw})
			return err
		}); err != nil {
			return fmt.Errorf("listing the commitments of %s: %w", id, err)
		}
		before := a.copies[subject].position
		if err := a.copyJournal(ctx, subject); err != nil {
			return err
		}
		if a.copies[subject].position == before {
			for i := range list {
				part.Write(&list[i])
			}
			return nil
		}
	}
	return fmt.Errorf("the journal of %s grew during each of %d listings of its commitments", id, maxListings)
}
