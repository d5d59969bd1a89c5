package replica

import (
	"slices"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/raft/multiraft"
	"github.com/tessel-freight/tessel/internal/shard"
)

func (r *Replica) forcings() uint64 { return multiraft.Forcings(r.state.Mark().Index) }

// Abandoned returns the entry that tells the shard of its loss, as it is forced to go on.
func (r *Replica) Abandoned(unixMS int64) []byte {
	site := r.Map()
	format := r.formatToWrite()
	return pb.Encode(&pb.Batch{
		Format: format, SiteEra: site.GetEra(), BackupUnixMs: site.GetBackupUnixMs(), AbandonedUnixMs: unixMS, MostAlarms: new(uint32(0)),
		Commands: shard.OpenLoss(format, unixMS),
	})
}

// tellUnproven flags the batches that an abandonment keeps without proof. It adds that to their entries too, which a backup may replay.
func tellUnproven(entries []multiraft.Entry, batches []*pb.Batch) {
	if len(batches) == 0 || batches[len(batches)-1].AbandonedUnixMs == 0 {
		return
	}
	flag := &pb.Batch{Unproven: true}
	if format := batches[len(batches)-1].Format; shard.CoversFormatFour(format) {
		flag.AbandonedIn = format
	}
	for i, entry := range entries {
		if batches[i].Unproven = entry.Unproven; entry.Unproven {
			batches[i].AbandonedIn, entries[i].Data = flag.AbandonedIn, slices.Concat(entry.Data, pb.Encode(flag))
		}
	}
}

// nextMarking proposes one batch at a time. No tenure begins until the last, so no host or outbox relay sees work that is yet to be marked.
func (r *Replica) nextMarking(term uint64) ([]byte, multiraft.Waiter) {
	if r.Paused(r.shard) || r.marking.Swap(true) {
		return nil, nil
	}
	ended := submission{done: func([]*pb.Result) {
		r.marking.Store(false)
		r.group.Notify()
	}}
	reading, _ := r.watch.read()
	batch := &pb.Batch{Format: r.state.Rules(), ClockMs: reading, Term: term, Forcings: r.forcings(), Marks: true, MostAlarms: new(uint32(0))}
	return pb.Encode(batch), &proposal{submissions: []submission{ended}, since: r.Clock.Uptime()}
}

// inThisHistory has a tractor told of all the day's requests, if those that it remembers are from before a forced recovery.
func (r *Replica) inThisHistory(q *pb.Query) *pb.Query {
	if base := q.GetBase(); base != nil && base.Forcings != r.forcings() {
		q = q.CloneVT()
		q.GetBase().RequestsAfter = 0
	}
	return q
}

// withAbandonments says which history a tractor's base or standing is from, and each commitment in doubt, for a ruling to name.
func (r *Replica) withAbandonments(answer *pb.Answer) *pb.Answer {
	count := r.forcings()
	if count == 0 {
		return answer
	}
	if base := answer.GetBase(); base != nil {
		base.Forcings = count
	}
	if standing := answer.GetStanding(); standing != nil {
		standing.Forcings = count
	}
	dated := func(c *tesselv1.Commitment) *tesselv1.Commitment {
		if c.GetState() == tesselv1.CommitmentState_IN_DOUBT {
			c = c.CloneVT()
			c.Abandonments = count
		}
		return c
	}
	if one, ok := answer.GetAnswer().(*pb.Answer_Commitment); ok {
		one.Commitment = dated(one.Commitment)
	}
	for _, list := range [][]*tesselv1.Commitment{answer.GetCommitments().GetCommitments(), answer.GetDescription().GetOwes()} {
		for i, c := range list {
			list[i] = dated(c)
		}
	}
	return answer
}
