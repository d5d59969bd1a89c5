//go:build linux

package store

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/chain"
	"github.com/tessel-freight/tessel/internal/pb"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

const (
	benchShards = 12
	benchLanes  = 700
	benchBatch  = 50
	// benchTail is how many entries a host lets pass between snapshots.
	benchTail = 256
)

type benchTip struct {
	position uint64
	hash     chain.Hash
}

// load makes steps with 200 random bytes each. It leaves the collector little to do.
type load struct {
	*testing.B
	dir      string
	store    *Store
	shards   []*Shard
	perShard int
	tips     []benchTip
	noise    *rand.ChaCha8
	random   *rand.Rand
	steps    uint64

	entry   *tesselv1.Entry
	step    *pb.Command
	encoded []byte
}

// newLoad opens a store on disk in which every subject exists.
func newLoad(b *testing.B, perShard int) *load {
	l := &load{
		B: b, dir: b.TempDir(), perShard: perShard, tips: make([]benchTip, perShard*benchShards),
		noise: rand.NewChaCha8([32]byte{}), random: rand.New(rand.NewPCG(3, 4)),
		step: &pb.Command{Command: &pb.Command_Step{Step: new(pb.Step)}},
		entry: &tesselv1.Entry{
			Epoch: 1, Run: 0x9e3779b97f4a7c15, Time: timestamppb.Now(),
			Request: &tesselv1.Handled{Id: new(tesselv1.RequestID), Command: "append"},
			Events:  []*tesselv1.Event{{Type: "moved", Data: make([]byte, 200)}},
		},
	}
	l.store = openBench(b, l.dir)
	l.shards = shardsOf(b, l.store)
	for shard := range benchShards {
		for made := 0; made < perShard; {
			l.apply(shard, l.batch(shard, func() int { made++; return made % perShard }))
		}
	}
	return l
}

func benchSubject(shard, subject int) string {
	return "site/container/K-" + strconv.Itoa(subject*benchShards+shard)
}

func (l *load) tip(shard, subject int) *benchTip { return &l.tips[subject*benchShards+shard] }

// batch holds steps for the subjects of one shard that next picks. It is good until the next.
func (l *load) batch(shard int, next func() int) *pb.Batch {
	batch := &pb.Batch{ClockMs: l.steps / 50, Commands: make([][]byte, 0, benchBatch+2)}
	l.encoded = l.encoded[:0]
	for range benchBatch {
		subject := next()
		name, tip := benchSubject(shard, subject), l.tip(shard, subject)
		batch.Commands = append(batch.Commands, l.nextStep(name, tip))
		if state := l.entry.Events[0].Data; tip.position%benchTail == 0 {
			snapshot := &tesselv1.Snapshot{Position: tip.position, Hash: tip.hash[:], Data: state, Checksum: chain.Checksum(state)}
			batch.Commands = append(batch.Commands, l.encode(st.Snapshot(name, snapshot)))
		}
	}
	return batch
}

func (l *load) nextStep(subject string, tip *benchTip) []byte {
	l.steps++
	entry, step := l.entry, l.step.GetStep()
	if entry.Begin = nil; tip.position == 0 {
		tip.hash, entry.Begin = chain.Origin(subject), &tesselv1.Begin{Host: &tesselv1.Host{Name: "s1"}}
	}
	tip.position++
	entry.Position, entry.Request.Digest = tip.position, l.random.Uint64()
	id, name := entry.Request.Id, l.random.Uint64()
	if !*benchChosen {
		id.Sequence, name = l.steps, (name%benchLanes+1)*0x9e3779b97f4a7c15
	}
	id.Name = strconv.FormatUint(name, 10)
	_, _ = l.noise.Read(entry.Events[0].Data)
	step.Subject, step.PreviousHash, step.Entry = subject, tip.hash[:], l.encode(entry)
	command := l.encode(l.step)
	tip.hash = chain.Next(tip.hash, step.Entry)
	return command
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
	if err != nil || slices.ContainsFunc(applied.Results[0], func(r *pb.Result) bool { return r != pb.Accepted }) {
		l.Fatalf("not every command was accepted: %v, %v", applied.Results, err)
	}
}
