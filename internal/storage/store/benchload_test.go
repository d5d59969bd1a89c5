//go:build linux

package store

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

const (
	benchShards = 24
	benchLanes  = 350
	benchRun    = 0x9e3779b97f4a7c15
	// benchTail is how many entries a host lets pass between snapshots.
	benchTail = 256
)

type benchTip struct {
	position uint64
	hash     chain.Hash
}

// load makes steps with random bytes in them. It leaves the collector little to do.
type load struct {
	*testing.B
	dir        string
	store      *Store
	shards     []*Shard
	perShard   int
	tips       []benchTip
	noise      *rand.ChaCha8
	random     *rand.Rand
	steps      uint64
	vehicles   []vehicle
	eventBytes int
	// looked has the checkpoint at which each shard was last looked at for sealing.
	looked [benchShards]uint64

	entry        *tesselv1.Entry
	step         *pb.Command
	next         pb.Batch
	raw, encoded []byte

	// owed lists for each shard the commitments that its next batch settles.
	owed           [benchShards][]benchOwed
	opens, settles []*st.Change
	claim          *pb.Command
}

type benchOwed struct {
	subject int
	id      string
}

// newLoad opens a store on disk in which every subject exists.
func newLoad(b *testing.B, perShard int) *load {
	l := &load{
		B: b, dir: b.TempDir(), perShard: perShard, tips: make([]benchTip, perShard*benchShards),
		noise: rand.NewChaCha8([32]byte{}), random: rand.New(rand.NewPCG(3, 4)),
		step: &pb.Command{Command: &pb.Command_Step{Step: new(pb.Step)}},
		entry: &tesselv1.Entry{
			Time:    timestamppb.Now(),
			Request: &tesselv1.Handled{Id: new(tesselv1.RequestID), Command: "append"},
			Events:  []*tesselv1.Event{{Type: "moved", Data: make([]byte, *benchEvent)}},
		},
		opens:   []*st.Change{st.Open("", &tesselv1.Promise{Action: "post", Data: make([]byte, 60)}), st.Release("")},
		settles: []*st.Change{st.Settle("", tesselv1.CommitmentState_FULFILLED, tesselv1.Basis_REPORT)},
		claim:   st.Deliver(&pb.OutboxItems{Destination: new(pb.OutboxItems_Key), OutboxItems: []*pb.OutboxItem{{Position: 1, Content: new(pb.OutboxItem_Claim)}}}),
	}
	if *benchWork == "vehicles" {
		l.vehicles = make([]vehicle, len(l.tips))
	}
	l.store = openBench(b, l.dir)
	l.shards = shardsOf(b, l.store)
	for shard := range benchShards {
		for made := 0; made < perShard; {
			l.apply(shard, l.batch(shard, "steps", func() int { made++; return made % perShard }))
		}
	}
	return l
}

func benchSubject(shard, subject int) string {
	return "site/container/K-" + strconv.Itoa(subject*benchShards+shard)
}

func (l *load) tip(shard, subject int) *benchTip { return &l.tips[subject*benchShards+shard] }

// batch holds work for the subjects of one shard that next picks. It is good until the next.
func (l *load) batch(shard int, work string, next func() int) *pb.Batch {
	l.next = pb.Batch{Format: st.Batch(0, 0).Format, ClockMs: l.steps / 50, Commands: l.next.Commands[:0]}
	l.encoded = l.encoded[:0]
	for _, owed := range l.owed[shard] {
		l.settles[0].Id = owed.id
		l.add(shard, owed.subject, &tesselv1.Entry{Commitments: l.settles})
	}
	l.owed[shard] = l.owed[shard][:0]
	for range *benchBatch {
		l.steps++
		subject, name := next(), l.random.Uint64()
		request, changes := l.entry.Request, []*st.Change(nil)
		request.Digest, request.Id.Sequence = l.random.Uint64(), 0
		if work != "ids" {
			request.Id.Sequence, name = l.steps, (name%benchLanes+1)*benchRun
		}
		request.Id.Name = strconv.FormatUint(name, 10)
		_, _ = l.noise.Read(l.entry.Events[0].Data)
		switch work {
		case "vehicles":
			l.entry.Events[0].Data = l.vehicles[subject*benchShards+shard].state(l.entry.Events[0].Data[:0], l.random)
			l.entry.Time = timestamppb.Now()
		case "commitments":
			id := commitment.WithOrigin("9e3779b97f4a7c15-"+strconv.FormatUint(l.steps, 10), benchSubject(shard, subject), l.tip(shard, subject).position+1)
			l.opens[0].Id, l.opens[1].Id, changes = id, id, l.opens
			l.owed[shard] = append(l.owed[shard], benchOwed{subject, id})
		case "keys":
			claim := l.claim.GetDeliver()
			claim.From, claim.Destination.(*pb.OutboxItems_Key).Key = benchSubject(shard, subject), strconv.FormatUint(l.random.Uint64(), 10)
			claim.OutboxItems[0].Content.(*pb.OutboxItem_Claim).Claim = "9e3779b97f4a7c15-" + strconv.FormatUint(l.steps, 10)
			l.next.Commands = append(l.next.Commands, l.encode(l.claim))
		}
		l.eventBytes += len(l.entry.Events[0].Data)
		entry := &tesselv1.Entry{Request: request, Events: l.entry.Events, Commitments: changes}
		if *benchWork == "due" {
			if entry.Due = (&tesselv1.Due{By: &timestamppb.Timestamp{Seconds: 2e9 + int64(l.steps/1000)}}); l.tip(shard, subject).position == 0 {
				entry.Labels = []*tesselv1.Label{{Name: "state", Value: "waiting"}, {Name: "vessel", Value: strconv.Itoa(subject % 200)}}
			}
		}
		l.add(shard, subject, entry)
	}
	return &l.next
}

// add puts a subject's next step in the batch, and a snapshot if one is due.
func (l *load) add(shard, subject int, entry *tesselv1.Entry) {
	name, tip, step := benchSubject(shard, subject), l.tip(shard, subject), l.step.GetStep()
	if tip.position == 0 {
		tip.hash, entry.Begin = chain.Origin(name), &tesselv1.Begin{Host: &tesselv1.Host{Name: "s1"}}
	}
	tip.position++
	entry.Position, entry.Epoch, entry.Run, entry.Time = tip.position, 1, benchRun, l.entry.Time
	l.raw = slices.Grow(l.raw[:0], entry.SizeVT())[:entry.SizeVT()]
	_, _ = entry.MarshalToSizedBufferVT(l.raw)
	step.Subject, step.PreviousHash, step.Entry = name, tip.hash[:], l.raw
	l.next.Commands = append(l.next.Commands, l.encode(l.step))
	tip.hash = chain.Next(tip.hash, step.Entry)
	if state := l.entry.Events[0].Data; tip.position%benchTail == 0 {
		snapshot := &tesselv1.Snapshot{Position: tip.position, Hash: tip.hash[:], Data: state, Checksum: chain.Checksum(state)}
		l.next.Commands = append(l.next.Commands, l.encode(st.Snapshot(name, snapshot)))
	}
}

func (l *load) encode(message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
},
) []byte {
	start, size := len(l.encoded), message.SizeVT()
	l.encoded = slices.Grow(l.encoded, size)[:start+size]
	if _, err := message.MarshalToSizedBufferVT(l.encoded[start:]); err != nil {
		l.Fatal(err)
	}
	return l.encoded[start:]
}

func (l *load) apply(shard int, batch *pb.Batch) {
	applied, err := l.shards[shard].Apply([]*pb.Batch{batch}, Mark{Index: l.steps})
	if err != nil || slices.ContainsFunc(applied.Results[0], func(r *pb.Result) bool { return r.Verdict != pb.Verdict_ACCEPTED }) {
		l.Fatalf("not every command was accepted: %v, %v", applied.Results, err)
	}
}
