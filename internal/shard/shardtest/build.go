// Package shardtest builds commands for tests of a shard, and checks a shard
// against a simple model under a seeded mix of honest, stale and faulty hosts.
package shardtest

import (
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

func encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return encoded
}

// Batch holds commands under a shard clock and a wall clock, both in milliseconds.
func Batch(clock uint64, wall int64, commands ...*pb.Command) *pb.Batch {
	batch := &pb.Batch{Format: shard.BatchFormat, ClockMs: clock, WallUnixMs: wall}
	for _, command := range commands {
		batch.Commands = append(batch.Commands, encode(command))
	}
	return batch
}

// Step appends an entry after a hash.
func Step(subject string, previous []byte, entry *tesselv1.Entry) *pb.Command {
	return &pb.Command{Command: &pb.Command_Step{Step: &pb.Step{Subject: subject, PreviousHash: previous, Entry: encode(entry)}}}
}

// Snapshot saves a snapshot.
func Snapshot(subject string, snapshot *tesselv1.Snapshot) *pb.Command {
	return &pb.Command{Command: &pb.Command_Snapshot{Snapshot: &pb.SaveSnapshot{Subject: subject, Snapshot: snapshot}}}
}

// Fence ends a run.
func Fence(run uint64, stopped bool) *pb.Command {
	return &pb.Command{Command: &pb.Command_Fence{Fence: &pb.Fence{Run: run, Reason: "silent", Stopped: stopped}}}
}

// Takeover ends an epoch.
func Takeover(t *pb.Takeover) *pb.Command {
	return &pb.Command{Command: &pb.Command_Takeover{Takeover: t}}
}

// Claims asks for some keys at once.
func Claims(claims ...shard.LoneClaim) *pb.Command {
	all := new(pb.Claims)
	for _, c := range claims {
		all.Keys, all.Subjects, all.Commitments = append(all.Keys, c.Key), append(all.Subjects, c.From), append(all.Commitments, c.Commitment)
	}
	return &pb.Command{Command: &pb.Command_Claims{Claims: all}}
}

// Deliver hands outbox items to their receiver.
func Deliver(front *pb.OutboxItems) *pb.Command {
	return &pb.Command{Command: &pb.Command_Deliver{Deliver: front}}
}

// Delivered takes outbox items off their queue.
func Delivered(d *pb.Delivered) *pb.Command {
	return &pb.Command{Command: &pb.Command_Delivered{Delivered: d}}
}

// Post puts an item in an inbox.
func Post(subject string, item *tesselv1.InboxItem) *pb.Command {
	return &pb.Command{Command: &pb.Command_Post{Post: &pb.Post{Subject: subject, Item: item}}}
}

// Queue posts a request for the command "do".
func Queue(subject string, id *tesselv1.RequestID, data []byte) *pb.Command {
	return Post(subject, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Request{Request: &tesselv1.QueuedRequest{Id: id, Command: "do", Data: data}}})
}

// Report posts how an action ended: FULFILLED, CANCELLED, IN_DOUBT for unknown, or OPEN for unstarted.
func Report(subject, id string, release *tesselv1.Release, ending tesselv1.CommitmentState) *pb.Command {
	report := &tesselv1.Report{Commitment: id, Release: release}
	switch ending {
	case tesselv1.CommitmentState_OPEN:
		report.Outcome = &tesselv1.Report_Unstarted{Unstarted: true}
	case tesselv1.CommitmentState_IN_DOUBT:
		report.Outcome = &tesselv1.Report_Unknown{Unknown: "timeout"}
	default:
		report.Outcome = &tesselv1.Report_Settled{Settled: settlement(ending, tesselv1.Basis_REPORT)}
	}
	return Post(subject, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Report{Report: report}})
}

// Rule posts a ruling.
func Rule(subject, id string, state tesselv1.CommitmentState) *pb.Command {
	ruling := &tesselv1.Ruling{Commitment: id, Settlement: settlement(state, tesselv1.Basis_RULING)}
	return Post(subject, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Ruling{Ruling: ruling}})
}

// Wish posts a wish to cancel.
func Wish(subject, id string) *pb.Command {
	return Post(subject, &tesselv1.InboxItem{Item: &tesselv1.InboxItem_Cancel{Cancel: &tesselv1.CancelWish{Commitment: id}}})
}

func settlement(state tesselv1.CommitmentState, basis tesselv1.Basis) *tesselv1.Settlement {
	return &tesselv1.Settlement{State: state, Basis: basis, By: "someone", Reason: "because"}
}

// Change is a change to a commitment.
type Change = tesselv1.CommitmentChange

// Open opens a commitment.
func Open(id string, promise *tesselv1.Promise) *Change {
	return &Change{Id: id, Change: &tesselv1.CommitmentChange_Open{Open: promise}}
}

// Grant records that a commitment has its key.
func Grant(id string) *Change {
	return &Change{Id: id, Change: &tesselv1.CommitmentChange_KeyGranted{KeyGranted: true}}
}

// Release releases a commitment.
func Release(id string) *Change {
	return &Change{Id: id, Change: &tesselv1.CommitmentChange_Release{Release: true}}
}

// HandBack takes a release back.
func HandBack(id string) *Change {
	return &Change{Id: id, Change: &tesselv1.CommitmentChange_HandBack{HandBack: true}}
}

// Doubt puts a commitment in doubt.
func Doubt(id string) *Change {
	return &Change{Id: id, Change: &tesselv1.CommitmentChange_Doubt{Doubt: "lost"}}
}

// CancelRequested flags a wish to cancel.
func CancelRequested(id string) *Change {
	return &Change{Id: id, Change: &tesselv1.CommitmentChange_CancelRequested{CancelRequested: true}}
}

// Overdue flags a missed deadline.
func Overdue(id string) *Change {
	return &Change{Id: id, Change: &tesselv1.CommitmentChange_Overdue{Overdue: true}}
}

// Settle settles a commitment.
func Settle(id string, state tesselv1.CommitmentState, basis tesselv1.Basis) *Change {
	return &Change{Id: id, Change: &tesselv1.CommitmentChange_Settle{Settle: settlement(state, basis)}}
}

// Contradict flags a ruling.
func Contradict(id string, state tesselv1.CommitmentState, basis tesselv1.Basis) *Change {
	return &Change{Id: id, Change: &tesselv1.CommitmentChange_Contradict{Contradict: settlement(state, basis)}}
}

// Load asks for a subject's image.
func Load(subject string) *pb.Query {
	return &pb.Query{Query: &pb.Query_Load{Load: &pb.Load{Subject: subject}}}
}

// Journal asks for a page of a journal.
func Journal(q *tesselv1.ReadJournalRequest) *pb.Query {
	return &pb.Query{Query: &pb.Query_Journal{Journal: q}}
}

// Commitments asks for a page of commitments.
func Commitments(q *tesselv1.ListCommitmentsRequest) *pb.Query {
	return &pb.Query{Query: &pb.Query_Commitments{Commitments: q}}
}

// Describe asks for a subject's description.
func Describe(subject string) *pb.Query {
	return &pb.Query{Query: &pb.Query_Describe{Describe: &tesselv1.DescribeRequest{Subject: subject}}}
}
