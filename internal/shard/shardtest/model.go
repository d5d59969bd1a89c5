package shardtest

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/commitment"
	"github.com/tessel-freight/tessel/internal/core/pb"
)

const (
	open      = tesselv1.CommitmentState_OPEN
	fulfilled = tesselv1.CommitmentState_FULFILLED
	cancelled = tesselv1.CommitmentState_CANCELLED
	inDoubt   = tesselv1.CommitmentState_IN_DOUBT
)

// model is what the accepted commands add up to. It fails the test if one of them breaks a promise.
type model struct {
	t        require.TestingT
	subjects map[string]*modelSubject
	ended    map[uint64]bool
	handled  map[string]bool
	// keys has the commitment that was granted each key and has not given it up.
	keys map[string]*modelCommitment
	// sent and received list the messages of each pair of subjects.
	sent, received map[[2]string][]string
}

type modelSubject struct {
	hashes        []chain.Hash
	epoch, holder uint64
	commitments   []*modelCommitment
}

type modelCommitment struct {
	id, key string
	// state is the public one.
	state   tesselv1.CommitmentState
	granted bool
	run     uint64
	release *tesselv1.Release
	// givenUp says that the run has reported that it will never start the action.
	givenUp bool
}

func newModel(t require.TestingT) *model {
	m := &model{
		t: t, subjects: map[string]*modelSubject{}, ended: map[uint64]bool{}, handled: map[string]bool{},
		keys: map[string]*modelCommitment{}, sent: map[[2]string][]string{}, received: map[[2]string][]string{},
	}
	for _, name := range subjects {
		m.subjects[name] = &modelSubject{hashes: []chain.Hash{chain.Origin(name)}}
	}
	return m
}

func (s *modelSubject) find(id string) *modelCommitment {
	if i := slices.IndexFunc(s.commitments, func(c *modelCommitment) bool { return c.id == id }); i >= 0 {
		return s.commitments[i]
	}
	return nil
}

func (s *modelSubject) lose(run uint64) {
	if s.holder == run {
		s.holder = 0
	}
	for _, c := range s.commitments {
		if c.run == run && c.state == open && !c.givenUp {
			c.state = inDoubt
		}
	}
}

func (m *model) endRun(run uint64) {
	m.ended[run] = true
	for _, s := range m.subjects {
		s.lose(run)
	}
}

// accepted folds in a command. inbox is what the subject of a step had before it.
func (m *model) accepted(command *pb.Command, inbox []*tesselv1.InboxItem) {
	switch c := command.Command.(type) {
	case *pb.Command_Step:
		m.step(c.Step, inbox)
	case *pb.Command_Fence:
		m.endRun(c.Fence.Run)
	case *pb.Command_Takeover:
		if s := m.subjects[c.Takeover.Subject]; s.epoch == c.Takeover.Epoch && s.holder != 0 {
			s.lose(s.holder)
		}
	case *pb.Command_Post:
		if report := c.Post.Item.GetReport(); report.GetUnstarted() {
			m.subjects[c.Post.Subject].find(report.Commitment).givenUp = true
		}
	}
}

func (m *model) step(step *pb.Step, inbox []*tesselv1.InboxItem) {
	s, entry := m.subjects[step.Subject], new(tesselv1.Entry)
	require.NoError(m.t, entry.UnmarshalVT(step.Entry))
	hash := chain.Next(chain.Hash(step.PreviousHash), step.Entry)
	if entry.Position < uint64(len(s.hashes)) {
		require.Equal(m.t, s.hashes[entry.Position], hash, "a saved entry was replaced")
		return
	}
	require.EqualValues(m.t, len(s.hashes), entry.Position)
	require.Equal(m.t, s.hashes[entry.Position-1], chain.Hash(step.PreviousHash))
	s.hashes = append(s.hashes, hash)
	m.authorize(s, entry)

	var taken *tesselv1.InboxItem
	if entry.Takes != 0 {
		i := slices.IndexFunc(inbox, func(item *tesselv1.InboxItem) bool { return item.Sequence == entry.Takes })
		require.NotEqual(m.t, -1, i, "the step took an item that was not there")
		taken = inbox[i]
	}
	if id := entry.Request.GetId(); id != nil {
		key := requestKey(step.Subject, id)
		require.True(m.t, !m.handled[key] || m.tractorRan(step.Subject, entry, taken), "request %s ran twice", key)
		m.handled[key] = true
	}
	for _, change := range entry.Commitments {
		m.change(s, change, entry, taken)
	}
	for _, message := range entry.Messages {
		pair := [2]string{step.Subject, message.To}
		m.sent[pair] = append(m.sent[pair], string(message.Data))
	}
	if entry.HandOver != nil {
		s.holder = 0
	}
}

func requestKey(subject string, id *tesselv1.RequestID) string {
	return fmt.Sprint(subject, id.Name, id.Sequence)
}

// tractorRan excuses a second entry for a request: a tractor's, which cannot be
// refused, or one that clears from the inbox, unrun, a copy of what a tractor ran.
func (m *model) tractorRan(subject string, entry *tesselv1.Entry, taken *tesselv1.InboxItem) bool {
	return hostOf(entry.Run).Class == tesselv1.HostClass_TRACTOR || subject == tractorSubject && taken.GetRequest() != nil && entry.Request.Refusal != nil
}

func (m *model) authorize(s *modelSubject, entry *tesselv1.Entry) {
	require.False(m.t, m.ended[entry.Run], "a run wrote after it ended")
	if entry.Begin == nil {
		require.Equal(m.t, [2]uint64{s.epoch, s.holder}, [2]uint64{entry.Epoch, entry.Run}, "a stale host wrote")
		return
	}
	require.Equal(m.t, s.epoch+1, entry.Epoch)
	if s.holder != 0 {
		require.True(m.t, hostOf(s.holder).Name == tractor && hostOf(entry.Run).Name == tractor, "a held subject was begun")
		m.endRun(s.holder)
	}
	s.epoch, s.holder = entry.Epoch, entry.Run
}

func (m *model) change(s *modelSubject, change *Change, entry *tesselv1.Entry, taken *tesselv1.InboxItem) {
	c, writer := s.find(change.Id), entry.Run
	if promise := change.GetOpen(); promise != nil {
		require.Nil(m.t, c, "an id was used twice")
		s.commitments = append(s.commitments, &modelCommitment{id: change.Id, key: promise.Key, state: open})
		return
	}
	require.NotNil(m.t, c)
	require.Equal(m.t, change.GetContradict() != nil, c.state.Settled(), "settled is final, and nothing else is contradicted")
	heard := c.run == writer || taken.GetReport().GetCommitment() == c.id
	switch {
	case change.GetKeyGranted():
		require.Nil(m.t, m.keys[c.key], "key %s was granted twice", c.key)
		m.keys[c.key], c.granted = c, true
	case change.GetRelease():
		require.True(m.t, c.state == open && c.run == 0 && (c.key == "" || c.granted), "%+v was released", c)
		c.run, c.release = writer, &tesselv1.Release{Run: writer, Epoch: entry.Epoch, Position: entry.Position}
	case change.GetHandBack():
		report := taken.GetReport()
		proved := report.GetUnstarted() && report.Commitment == c.id && commitment.SameRelease(report.Release, c.release)
		require.True(m.t, c.state == open && (c.run == writer || c.givenUp) || c.state == inDoubt && proved, "%+v was handed back", c)
		c.state, c.run, c.release, c.givenUp = open, 0, nil, false
	case change.GetDoubt() != "":
		require.True(m.t, c.run != 0 && (heard || c.state == inDoubt || m.ended[c.run] || taken.GetRunEnded().GetRun() == c.run), "%+v was doubted", c)
		c.state = inDoubt
	case change.GetSettle() != nil:
		m.settle(c, change.GetSettle(), writer, heard, taken)
	}
}

func (m *model) settle(c *modelCommitment, s *tesselv1.Settlement, writer uint64, heard bool, taken *tesselv1.InboxItem) {
	allowed := map[tesselv1.Basis]bool{
		tesselv1.Basis_REPORT:    c.run != 0 && heard,
		tesselv1.Basis_UNSTARTED: s.State == cancelled && (c.run == 0 || heard),
		tesselv1.Basis_LOOKUP:    c.state == inDoubt,
		tesselv1.Basis_RULING:    c.state == inDoubt && taken.GetRuling().GetCommitment() == c.id && taken.GetRuling().Settlement.State == s.State,
	}
	require.True(m.t, allowed[s.Basis], "%+v was settled by %v", c, s)
	c.state = s.State
	// A call that its own run says was refused has not used the key up. No action here is
	// repeated or restored, so that call was the only one.
	refused := s.Basis == tesselv1.Basis_REPORT && s.State == cancelled && (c.run == writer || taken.GetReport().GetSettled().GetState() == cancelled)
	if (s.Basis == tesselv1.Basis_UNSTARTED || refused) && c.granted {
		delete(m.keys, c.key)
	}
}
