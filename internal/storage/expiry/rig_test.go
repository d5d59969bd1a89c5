package expiry_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/core/chain"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/builtin"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
	"github.com/tessel-freight/tessel/internal/storage/archive"
	"github.com/tessel-freight/tessel/internal/storage/archive/archivetest"
	"github.com/tessel-freight/tessel/internal/storage/store/segment"
)

const (
	period = 16 * time.Second
	// settled is how long after a step it has expired everywhere.
	settled = period + 12*time.Second
)

// order adds a number to a tally, and may owe a job or send a number on.
type order struct {
	Add      int
	Job, Key string
	To       string
}

// tally depends on each number, and on their order.
type tally struct {
	Count int
	Mix   uint32
}

func (s *tally) add(n int) { s.Count, s.Mix = s.Count+1, s.Mix*31+uint32(n) }

type tallies struct {
	*tessel.Kind[tally]
	obey *tessel.CommandType[order, tessel.None]
	lift *tessel.ActionType[tally, order]
}

func defineTallies(apply func(*tally, int), options ...tessel.Option) *tallies {
	k := &tallies{Kind: tessel.Define[tally]("tally", options...)}
	added := tessel.Event(k.Kind, "added", apply)
	k.obey = tessel.Command(k.Kind, "obey", func(d *tessel.Decision, _ tally, o order) error {
		switch added.Record(d, o.Add); {
		case o.Key != "":
			k.lift.Owe(d, o, tessel.Key(o.Key))
		case o.Job != "":
			k.lift.Owe(d, o)
		case o.To != "":
			k.obey.Tell(d, o.To, order{Add: o.Add})
		}
		return nil
	})
	k.lift = tessel.Action(k.Kind, "lift", func(*tessel.Decision, tally, tessel.Outcome[order]) {})
	return k
}

type site struct {
	*nodetest.Site
	*tallies
	client *client.Client
	// These are given to the servers that start. settings has the periods that differ.
	archive                  archive.Store
	continuous               bool
	localBytes, segmentBytes int64
	settings                 map[string]time.Duration
	clocks                   map[string]*fault.Clock
	unhosted                 bool
	build                    uint64
	ticks                    atomic.Int64

	mu sync.Mutex
	// want is each subject's state, by the steps that were acknowledged.
	want map[string]tally
	// starts counts the crane's by job. A job whose name begins with "held" does not reach it until letGo is set.
	starts map[string]int
	letGo  bool
}

func onSite(t *testing.T, test func(*testing.T, *site)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newSite(t, 3)) })
}

func newSite(t *testing.T, servers int) *site {
	s := &site{
		Site: nodetest.NewSite(t, nodetest.NewNetwork(1), "yard", servers), tallies: defineTallies((*tally).add), build: 1,
		settings: map[string]time.Duration{}, clocks: map[string]*fault.Clock{}, want: map[string]tally{}, starts: map[string]int{},
	}
	s.Adjust = func(cfg *node.Config) {
		bound, err := s.Bind(s.lift.With(tessel.Performer[order]{System: "crane", KeyHome: tessel.EachSite, Do: s.crane}))
		require.NoError(t, err)
		if cfg.Kinds = []kind.Hosted{builtin.Log(nil).Hosted()}; !s.unhosted {
			hosted := bound.Hosted()
			hosted.Maker, hosted.Build = s.build, fmt.Sprint(s.build)
			cfg.Kinds = append(cfg.Kinds, hosted)
		}
		own, differs := s.settings[cfg.Name]
		if !differs {
			own = period
		}
		cfg.KeepHistory, cfg.IDMemory, cfg.SegmentBytes = own, func() time.Duration { return time.Second }, cmp.Or(s.segmentBytes, 4<<10)
		cfg.Archive, cfg.ContinuousBackup, cfg.LocalHistoryBytes = s.archive, s.continuous, s.localBytes
		s.clocks[cfg.Name] = fault.NewClock(cfg.Env.Clock)
		cfg.Env.Clock = s.clocks[cfg.Name]
	}
	return s
}

func (s *site) crane(_ context.Context, call tessel.Call[order]) ([]byte, error) {
	if call.Payload.Job == "slow" {
		time.Sleep(settled)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if strings.HasPrefix(call.Payload.Job, "held") && !s.letGo {
		return nil, tessel.NotSent(errors.New("busy"))
	}
	s.starts[call.Payload.Job]++
	return nil, nil
}

func (s *site) started(job string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.starts[job]
}

func (s *site) found() *site {
	s.client = s.Found().Client()
	return s
}

func (s *site) restart() {
	all := s.Servers()
	s.Kill(all...)
	s.Start(all...)
	s.AwaitHealth()
}

// confirm gives each shard an operator's word.
func (s *site) confirm(period time.Duration) {
	s.T.Helper()
	require.NoError(s.T, s.Running[s.Servers()[0]].ConfirmPeriod(s.T.Context(), period))
}

func named(name any) string { return fmt.Sprint("yard/tally/", name) }

func (s *site) trySend(subject string, o order) (*tesselv1.Receipt, error) {
	request, err := s.obey.Request(subject, o)
	if err != nil {
		return nil, err
	}
	receipt, err := s.client.Send(s.T.Context(), request)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		state := s.want[subject]
		state.add(o.Add)
		s.want[subject] = state
	}
	return receipt, err
}

func (s *site) send(subject string, o order) *tesselv1.Receipt {
	s.T.Helper()
	receipt, err := s.trySend(subject, o)
	require.NoError(s.T, err)
	return receipt
}

// fill gives each of twelve subjects some steps.
func (s *site) fill(steps int) {
	s.T.Helper()
	for i := range 12 * steps {
		s.send(named(i%12), order{Add: i})
	}
}

func (s *site) await(what string, ok func() bool) {
	s.T.Helper()
	for end := time.Now().Add(3 * time.Minute); !ok(); time.Sleep(200 * time.Millisecond) {
		require.True(s.T, time.Now().Before(end), "waited in vain until %s; %s", what, s.holds())
	}
}

func (s *site) holds() string {
	var all []string
	for _, server := range s.Running {
		report := server.Expiry()
		all = slices.Concat(all, slices.Collect(maps.Values(report.GetHolds())), slices.Collect(maps.Values(report.GetArchiveHolds())))
	}
	return strings.Join(all, "; ")
}

func (s *site) awaitHold(why string) {
	s.T.Helper()
	s.await("a hold says "+why, func() bool { return strings.Contains(s.holds(), why) })
}

// begins returns where a journal begins, which is nil if it is whole.
func (s *site) begins(subject string) *tesselv1.HistoryStart {
	s.T.Helper()
	_, err := s.client.API().ReadJournal(s.T.Context(), &tesselv1.ReadJournalRequest{Subject: subject, Limit: 1})
	if !refusal.Is(err, refusal.Expired) {
		require.NoError(s.T, err)
		return nil
	}
	return refusal.From(err).HistoryBegins
}

func (s *site) head(subject string) *tesselv1.Description {
	s.T.Helper()
	d, err := s.client.API().Describe(s.T.Context(), &tesselv1.DescribeRequest{Subject: subject})
	require.NoError(s.T, err)
	return d
}

func (s *site) requireNoneExpired() {
	s.T.Helper()
	for subject := range s.want {
		require.Nil(s.T, s.begins(subject), subject)
	}
}

// requireStates compares each way of reading a state, and follows each chain from its beginning to its head.
func (s *site) requireStates() {
	s.T.Helper()
	ctx := s.T.Context()
	for _, subject := range slices.Sorted(maps.Keys(s.want)) {
		want := s.want[subject]
		loaded, _, err := s.Load(ctx, s.client, subject)
		require.NoError(s.T, err)
		require.Equal(s.T, want, loaded, subject)
		for _, replay := range []bool{false, true} {
			state, err := s.client.API().GetState(ctx, &tesselv1.GetStateRequest{Subject: subject, Replay: replay})
			require.NoError(s.T, err)
			require.JSONEq(s.T, fmt.Sprintf(`{"Count":%d,"Mix":%d}`, want.Count, want.Mix), string(state.Data), subject)
			require.NotEqual(s.T, tesselv1.ReplayFinding_SNAPSHOT_OUTDATED, state.Replay)
		}
		s.requireChain(subject)
	}
}

func (s *site) requireChain(subject string) {
	s.T.Helper()
	head, start, hash := s.head(subject), s.begins(subject), chain.Origin(subject)
	copy(hash[:], start.GetAfterHash())
	position := start.GetAfter()
	ask := &tesselv1.ReadJournalRequest{Subject: subject, After: position, AfterHash: start.GetAfterHash(), Raw: true}
	for entry, err := range s.reader().Journal(s.T.Context(), ask) {
		if refusal.Is(err, refusal.Expired) {
			s.requireChain(subject)
			return
		}
		require.NoError(s.T, err)
		if position < head.Position {
			position, hash = position+1, chain.Next(hash, entry.Raw)
		}
	}
	if position == head.Position {
		require.Equal(s.T, head.Hash, hash[:], subject)
	} else {
		require.Greater(s.T, start.GetAfter(), head.Position, subject)
	}
}

func (s *site) reader() paging.Reader {
	return paging.Reader{API: s.client.API(), Timeout: time.Minute}
}

// jobs lists commitments in pages of a size.
func (s *site) jobs(ask *tesselv1.ListCommitmentsRequest) (jobs []string) {
	s.T.Helper()
	for c, err := range s.reader().Commitments(s.T.Context(), ask) {
		require.NoError(s.T, err)
		owed, err := s.lift.Decode(c)
		require.NoError(s.T, err)
		jobs = append(jobs, owed.Payload.Job)
	}
	return jobs
}

// feed reads until it has caught up.
func (s *site) feed(cursor string) (entries int, next string, _ error) {
	stream, err := s.client.API().FollowFeed(s.T.Context(), &tesselv1.FollowFeedRequest{Cursor: cursor, UntilCaughtUp: true})
	for err == nil {
		var page *tesselv1.FeedPage
		if page, err = stream.Recv(); err == nil {
			entries, next = entries+len(page.Entries), page.Cursor
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return entries, next, err
}

func ofEntries(names []string) []string {
	return slices.DeleteFunc(names, func(name string) bool {
		info, ok := segment.ParseName(name)
		return !ok || info.OfKeys()
	})
}

// files lists the segments of entries and their indexes on all the disks of the servers that run.
func (s *site) files() (all []string) {
	s.T.Helper()
	for _, name := range s.Servers() {
		names, err := s.Disks[name].List("/data/segments")
		require.NoError(s.T, err)
		all = append(all, ofEntries(names)...)
	}
	return all
}

// objects is files for the archive.
func (s *site) objects() (all []string) {
	for shard := range nodetest.Shards {
		all = append(all, ofEntries(archivetest.Names(s.T, s.archive, fmt.Sprint("yard/segments/", shard)))...)
	}
	return all
}

// awaitExpiry waits until nothing is left of the steps so far.
func (s *site) awaitExpiry() {
	s.T.Helper()
	s.await("every entry has expired", func() bool {
		for subject := range s.want {
			if s.begins(subject).GetAfter() < s.head(subject).Position {
				return false
			}
		}
		return len(s.files()) == 0
	})
}

// floors adds up those that a server has saved.
func floors(report *pb.ExpiryReport) (sum uint64) {
	for _, floor := range report.GetFloors() {
		sum += floor
	}
	return sum
}
