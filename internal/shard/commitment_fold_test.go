package shard_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/shard"
	st "github.com/tessel-freight/tessel/internal/shard/shardtest"
)

// newID is for a commitment that a subject's next step opens.
func (r *rig) newID(subject, name string) string {
	position, _, _ := r.tables.Head(subject)
	return commitment.WithOrigin(name, subject, position+1)
}

// start opens and releases a commitment of the job.
func (r *rig) start() string {
	id := r.newID(job, "c")
	r.ok(r.change(job, plain(id), st.Release(id)))
	return id
}

func fulfil(id string) *st.Change { return st.Settle(id, fulfilled, byReport) }

func (r *rig) hasRowOf(id string) bool {
	return slices.ContainsFunc(r.tables.keys, func(key string) bool { return strings.Contains(key+string(r.tables.rows[key]), id) })
}

func TestFulfilledCommitmentsLeaveAlmostNoRows(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	before := len(r.tables.keys)
	for range 500 {
		r.ok(r.change(job, fulfil(r.start())))
	}
	require.Len(t, r.tables.keys, before+5, "the subject's tag, and a signpost for each 256 entries")
	require.Len(t, allCommitments(t, r.tables, new(tesselv1.ListCommitmentsRequest)), 500)
}

func allCommitments(t testing.TB, tables shard.Reader, q *tesselv1.ListCommitmentsRequest) (all []*tesselv1.Commitment) {
	for q = q.CloneVT(); ; {
		answer, err := shard.Query(tables, st.Commitments(q))
		require.NoError(t, err)
		page := answer.GetCommitments()
		require.NotNil(t, page, "%v", answer)
		if all, q.PageToken = append(all, page.Commitments...), page.NextPageToken; q.PageToken == "" {
			return all
		}
	}
}

// busyStep opens a few commitments, and takes some others a stage on. Most are fulfilled, in no order.
func busyStep(r *rig, subject string, random *rand.Rand, asVersion4 bool) *pb.Command {
	e := &entry{Time: timestamppb.New(time.Unix(1+random.Int64N(100), 0))}
	for _, c := range r.image(subject).Commitments {
		switch n := random.IntN(24); {
		case n > 7:
		case c.State == inDoubt:
			e.Commitments = append(e.Commitments, st.Settle(c.Id, fulfilled, byLookup))
		case c.Release == nil && (n == 0 || c.AwaitingKey):
			e.Commitments = append(e.Commitments, st.Settle(c.Id, cancelled, unstarted))
		case c.Release == nil:
			e.Commitments = append(e.Commitments, st.Release(c.Id))
		default:
			e.Commitments = append(e.Commitments, changes{st.Doubt(c.Id), st.HandBack(c.Id), fulfil(c.Id)}[min(n, 2)])
		}
	}
	for i := range random.IntN(3) {
		id := r.newID(subject, fmt.Sprint("c", i))
		if asVersion4 {
			id += "."
		}
		promise := &tesselv1.Promise{Action: fmt.Sprint("act", random.IntN(2)), Data: []byte(id)}
		if random.IntN(4) == 0 {
			promise.Key = "key of " + id
		}
		e.Commitments = append(e.Commitments, st.Open(id, promise))
	}
	return r.step(subject, e)
}

// busyDay returns a shard that took its first steps under format 4, and one that took all so. That keeps a row for every commitment, so it says what the other must give.
func busyDay(t *testing.T, random *rand.Rand, earlierSteps int) (r *rig, rows shard.Reader) {
	r, reference := newRig(t), newDeferrer(t, 0)
	var log [][]byte
	do := func(command *pb.Command) *pb.Result {
		batch := st.Batch(0, 0, command)
		batch.Format = 4
		if log = append(log, pb.Encode(batch)); earlierSteps > 0 {
			return r.apply(batch)[0]
		}
		return r.ok(command)
	}
	do(r.begin(job, runA))
	do(r.begin(other, runA))
	for range 450 {
		subject := []string{job, job, job, other}[random.IntN(4)]
		do(busyStep(r, subject, random, earlierSteps > 0))
		for _, front := range r.fronts() {
			do(st.Delivered(shard.DeliverHere(front, do, r.Query)))
		}
		for _, item := range r.inbox(subject) {
			do(r.take(subject, st.Grant(item.GetVerdict().Commitment)))
		}
		earlierSteps--
	}
	reference.catchUp(log)
	return r, reference.tables
}

func someListings() []*tesselv1.ListCommitmentsRequest {
	return []*tesselv1.ListCommitmentsRequest{
		{}, {Subject: other}, {NamePrefix: "1"}, {Action: "act1"}, {OpenedBefore: timestamppb.New(time.Unix(50, 0))},
		{States: []tesselv1.CommitmentState{fulfilled}}, {States: []tesselv1.CommitmentState{cancelled}}, {States: []tesselv1.CommitmentState{open, cancelled}},
	}
}

// requireReadAs returns how many settled commitments there are, and how many of those have rows.
func (r *rig) requireReadAs(rows shard.Reader, random *rand.Rand) (settled, withRows int) {
	lists := someListings()
	for _, c := range allCommitments(r, rows, new(tesselv1.ListCommitmentsRequest)) {
		require.True(r, same(c, r.Query(askCommitment(c.Subject, c.Id)).GetCommitment()), "%v", c)
		lists = append(lists, &tesselv1.ListCommitmentsRequest{
			Key: c.IdempotencyKey, Subject: []string{"", job}[random.IntN(2)], States: []tesselv1.CommitmentState{c.State}[:random.IntN(2)],
		})
		if c.State.Settled() {
			settled, withRows = settled+1, withRows+min(len(r.tables.rows["c"+c.Subject+"\x00"+c.Id]), 1)
		}
	}
	for _, q := range lists {
		q.Limit = uint32(random.IntN(8))
		require.True(r, slices.EqualFunc(allCommitments(r, rows, q), allCommitments(r, r.tables, q), same), "%v", q)
	}
	return settled, withRows
}

func TestFoldedCommitmentsReadAsTheirRowsWould(t *testing.T) {
	t.Parallel()
	for seed := range min(uint64(propertySeeds)/8, 50) {
		random := rand.New(rand.NewPCG(seed, 4))
		r, rows := busyDay(t, random, 0)
		settled, withRows := r.requireReadAs(rows, random)
		require.Less(t, withRows, settled/2, "seed %d", seed)
	}
}

func TestNothingChangesAFoldedCommitment(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	id := r.start()
	r.ok(r.change(job, fulfil(id)))
	require.False(t, r.hasRowOf(id))
	for _, change := range (changes{plain(id), st.Release(id), st.Doubt(id), st.Settle(id, cancelled, unstarted), st.Contradict(id, cancelled, byLookup)}) {
		r.refused(refusal.WrongState, r.change(job, change))
	}
	r.refused(refusal.WrongState, st.Wish(job, id))
	r.refused(refusal.WrongState, st.Rule(job, id, cancelled))
	r.idle(st.Report(job, id, r.commitment(id).Release, cancelled))

	r.ok(r.begin(other, runA))
	r.ok(r.change(other))
	r.refused(refusal.NotFound, st.Wish(other, id))
	for _, q := range []*pb.Query{askCommitment(other, id), askCommitment(job, "x"+id), askCommitment(job, r.newID(job, "c"))} {
		require.EqualValues(t, refusal.NotFound, r.Query(q).GetRefusal().GetCode())
	}
}

func TestARejectedStepDoesNotHideAFoldedCommitment(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, firstBoot))
	id := r.start()
	r.ok(r.change(job, fulfil(id)))
	r.ok(st.Fence(firstBoot, true))
	lost := r.newID(job, "lost")
	require.True(t, r.apply(st.Batch(0, 0, r.upload(&entry{Run: firstBoot, Epoch: 1, Commitments: changes{plain(id), plain(lost)}})))[0].Listed)
	r.ok(r.begin(job, runA))
	require.Equal(t, fulfilled, r.commitment(id).GetState())
	require.Equal(t, cancelled, r.commitment(lost).GetState())
}

func TestACommitmentKeepsItsRowIfTheJournalWouldNotServe(t *testing.T) {
	pass := func(r *rig, entries int) {
		for range entries {
			r.ok(r.change(job))
		}
	}
	for name, meanwhile := range map[string]func(r *rig, id string){
		"an inbox item needs it":  func(r *rig, id string) { r.ok(st.Report(job, id, r.commitment(id).Release, fulfilled)) },
		"many entries in between": func(r *rig, _ string) { pass(r, 1024) },
		"many segments in between": func(r *rig, _ string) {
			for n := range uint64(4) {
				pass(r, 2)
				batch := st.Batch(0, 0)
				batch.Seal = &pb.Segment{After: n, Through: n + 1, Bytes: 1, Hash: make([]byte, 32)}
				r.apply(batch)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.ok(r.begin(job, runA))
			id := r.start()
			meanwhile(r, id)
			r.ok(r.change(job, fulfil(id)))
			answer, err := shard.Query(&rationed{memory: r.tables}, askCommitment(job, id))
			require.NoError(t, err)
			require.Equal(t, fulfilled, answer.GetCommitment().GetState())
		})
	}
}

// rationed gives each read of a journal only so many entries, as a slow archive does in the time that a query has.
type rationed struct {
	*memory
	entries uint64
}

func (s *rationed) Links(subject string, after uint64, visit func(shard.Link) bool) (unread error) {
	_ = s.memory.Links(subject, after, func(link shard.Link) bool {
		if link.Position > after+s.entries {
			unread = &shard.SealedError{Through: link.Position}
		}
		return unread == nil && visit(link)
	})
	return unread
}

func TestAFoldedCommitmentThatCannotBeReadIsNotSaidToBeMissing(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	var id string
	for range 3 {
		for range 20 {
			r.ok(r.change(job))
		}
		id = r.start()
		r.ok(r.change(job, fulfil(id)))
	}
	dropped := r.newID(job, "c")
	r.ok(r.change(job, plain(dropped), st.Settle(dropped, cancelled, unstarted)))
	r.start()

	for entries := range uint64(2) {
		tables := &rationed{r.tables, entries}
		for _, q := range []*pb.Query{askCommitment(job, id), st.Commitments(&tesselv1.ListCommitmentsRequest{Key: "site/c/" + id})} {
			_, err := shard.Query(tables, q)
			require.ErrorAs(t, err, new(*shard.SealedError))
		}
		first, err := shard.Query(tables, st.Commitments(nil))
		require.NoError(t, err)
		_, err = shard.Query(tables, st.Commitments(&tesselv1.ListCommitmentsRequest{PageToken: first.GetCommitments().NextPageToken}))
		require.ErrorAs(t, err, new(*shard.SealedError))
		require.Len(t, allCommitments(t, tables, &tesselv1.ListCommitmentsRequest{States: []tesselv1.CommitmentState{open, cancelled}}), 2)
	}
	require.Len(t, allCommitments(t, &rationed{r.tables, 2}, new(tesselv1.ListCommitmentsRequest)), 5, "each page gets a little further")
}

func TestNoPageTokenMakesAListingFail(t *testing.T) {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 5))
	r.ok(r.begin(job, runA))
	for range 5 {
		r.ok(r.change(job, fulfil(r.start())))
	}
	token := r.Query(st.Commitments(&tesselv1.ListCommitmentsRequest{Limit: 2})).GetCommitments().NextPageToken
	for range 2000 {
		raw, err := base64.RawURLEncoding.DecodeString(token)
		require.NoError(t, err)
		at := random.IntN(len(raw))
		copy(raw[at:], slices.Repeat([]byte{byte(random.IntN(12) - 1)}, 1+random.IntN(8)))
		r.Query(st.Commitments(&tesselv1.ListCommitmentsRequest{PageToken: base64.RawURLEncoding.EncodeToString(raw)}))
	}
}

func TestAFoldedCommitmentsSettlementMustFollowItsChain(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	id := r.start()
	r.ok(r.change(job))
	r.ok(r.change(job, fulfil(id)))
	r.tables.journals[job][3].Hash[0]++
	_, err := shard.Query(r.tables, askCommitment(job, id))
	require.ErrorIs(t, err, shard.ErrBrokenChain)
}

func TestAFoldedCommitmentWhoseOpeningChangedIsNotCalledUnknown(t *testing.T) {
	r := newRig(t)
	r.ok(r.begin(job, runA))
	id := r.start()
	r.ok(r.change(job, fulfil(id)))
	opening := &r.tables.journals[job][1]
	opening.Entry = bytes.ReplaceAll(opening.Entry, []byte(id), bytes.Repeat([]byte("x"), len(id)))
	_, err := shard.Query(r.tables, askCommitment(job, id))
	require.ErrorIs(t, err, shard.ErrBrokenChain)
}

func TestAWatchedCommitmentIsReadWithoutItsRowsOrJournal(t *testing.T) {
	r, d := newRig(t), newDeferrer(t, 1<<20)
	atHand := func(subject, id string) *tesselv1.Commitment {
		if d.applied < len(r.log) {
			d.follow(r)
		}
		return d.machine.CommitmentAtHand(&tesselv1.GetCommitmentRequest{Subject: subject, Id: id}).GetCommitment()
	}
	r.ok(r.begin(job, runA))
	unwatched := r.start()
	r.ok(r.change(job, fulfil(unwatched)))
	require.Nil(t, atHand(job, unwatched), "nobody had looked, so nothing was kept")

	id, doubted := r.start(), r.start()
	require.True(t, same(r.commitment(id), atHand(job, id)))
	r.ok(r.change(job, fulfil(id), st.Doubt(doubted)))
	require.Nil(t, atHand(other, id))
	require.True(t, same(r.commitment(id).Settlement, atHand(job, id).GetSettlement()))
	r.ok(r.change(job, fulfil(doubted)))
	require.Nil(t, atHand(job, doubted), "one that has rows may yet change")
}
