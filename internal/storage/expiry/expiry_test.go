package expiry_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/apijson"
	"github.com/tessel-freight/tessel/internal/api/verify"
	"github.com/tessel-freight/tessel/internal/core/kind"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/node"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
)

func TestOldEntriesGoAndEveryStateStays(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		s.fill(30)
		_, err := s.client.Send(t.Context(), nodetest.Append("yard/log/a", "first"))
		require.NoError(t, err)
		time.Sleep(period - 2*time.Second)
		s.requireNoneExpired()
		require.NotEmpty(t, s.files())
		old := s.head(named(0)).Position
		s.fill(3)
		s.await("the first entries expire", func() bool { return s.begins(named(0)).GetAfter() >= old })
		require.Equal(t, old, s.begins(named(0)).After, "the later ones are too young")
		s.requireStates()

		s.awaitExpiry()
		s.restart()
		s.requireStates()
		s.fill(2)
		s.requireStates()
		state, err := s.client.API().GetState(t.Context(), &tesselv1.GetStateRequest{Subject: "yard/log/a"})
		require.NoError(t, err)
		require.Contains(t, string(state.Data), `{"events":1,`)
	})
}

func TestASleepingSubjectIsNotWokenForItsBeginning(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		s.fill(2)
		s.restart()
		before := s.head(named(0))
		s.awaitExpiry()
		after := s.head(named(0))
		require.Equal(t, []uint64{before.Epoch, before.Position}, []uint64{after.Epoch, after.Position})
		require.Nil(t, after.Holder)
	})
}

func TestNothingExpiresEarly(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, c := range map[string]struct {
		settings  map[string]time.Duration
		confirmed time.Duration
		jumps     []string
		hold      string
	}{
		"with no confirmation":          {hold: "no operator has confirmed"},
		"by one mistyped setting":       {settings: map[string]time.Duration{"yard1": time.Hour, "yard2": time.Hour}, confirmed: time.Hour},
		"by a mistyped confirmation":    {settings: map[string]time.Duration{"yard2": time.Hour}, confirmed: period},
		"by settings that were not":     {confirmed: time.Hour},
		"while a server has no setting": {settings: map[string]time.Duration{"yard3": 0}, confirmed: period, hold: "yard3 has no keep_history"},
		"by one clock":                  {confirmed: 4 * period, jumps: []string{"yard1"}},
		"by every clock":                {confirmed: 4 * period, jumps: []string{"yard1", "yard2", "yard3"}},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				s.settings = c.settings
				if s.found(); c.confirmed > 0 {
					s.confirm(c.confirmed)
				}
				s.fill(20)
				time.Sleep(3 * time.Second)
				for _, name := range c.jumps {
					s.clocks[name].Jump(year)
				}
				time.Sleep(settled)
				s.requireNoneExpired()
				require.Contains(t, s.holds(), c.hold)
			})
		})
	}
}

func TestTheTimeOfAnOutageDoesNotCount(t *testing.T) {
	onSite(t, func(_ *testing.T, s *site) {
		s.found().confirm(period)
		s.fill(20)
		time.Sleep(3 * time.Second)
		all := s.Servers()
		s.Kill(all...)
		time.Sleep(time.Hour)
		s.Start(all...)
		time.Sleep(period / 2)
		s.requireNoneExpired()
		s.awaitExpiry()
	})
}

func TestOpenWorkAndUsedKeysOutlastTheirEntries(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		subject := named("crane")
		var done *tesselv1.Receipt
		for i := range 300 {
			receipt := s.send(subject, order{Job: fmt.Sprint("old", i), Key: fmt.Sprint("box", i)})
			if i == 7 {
				done = receipt
			}
		}
		held := s.send(named("patient"), order{Job: "held"}).Commitments[0]
		s.await("the old ones expire", func() bool {
			return s.begins(named("patient")) != nil && s.begins(subject).GetAfter() == s.head(subject).Position
		})
		require.Equal(t, []string{"held"}, s.jobs(new(tesselv1.ListCommitmentsRequest)))

		_, err := s.client.API().GetCommitment(t.Context(), &tesselv1.GetCommitmentRequest{Subject: subject, Id: done.Commitments[0]})
		require.True(t, refusal.Is(err, refusal.Expired), "%v", err)
		_, err = s.client.API().ListCommitments(t.Context(), &tesselv1.ListCommitmentsRequest{Key: "box7"})
		require.True(t, refusal.Is(err, refusal.Expired), "%v", err)

		s.restart()
		var want []string
		for i := range 5 {
			want = append(want, fmt.Sprint("new", i))
			s.send(subject, order{Job: want[i]})
		}
		again := s.send(subject, order{Job: "again", Key: "box7"})
		s.mu.Lock()
		s.letGo = true
		s.mu.Unlock()
		awaitState := func(subject, id string, state tesselv1.CommitmentState) {
			s.await(id+" is "+state.String(), func() bool {
				c, err := s.client.API().GetCommitment(t.Context(), &tesselv1.GetCommitmentRequest{Subject: subject, Id: id})
				require.NoError(t, err)
				return c.State == state
			})
		}
		awaitState(subject, again.Commitments[0], tesselv1.CommitmentState_CANCELLED)
		require.Zero(t, s.started("again"))
		require.Equal(t, []string{"again"}, s.jobs(&tesselv1.ListCommitmentsRequest{Key: "box7"}))
		s.send(named("patient"), order{Job: "elsewhere", Key: "box8"})
		page, err := s.client.API().ListCommitments(t.Context(), &tesselv1.ListCommitmentsRequest{Key: "box8"})
		require.NoError(t, err)
		require.True(t, page.SomeExpired && len(page.Commitments) == 1)
		for _, size := range []uint32{0, 1, 4} {
			require.Equal(t, append(want, "again"), s.jobs(&tesselv1.ListCommitmentsRequest{Subject: subject, Limit: size}))
		}
		awaitState(named("patient"), held, tesselv1.CommitmentState_FULFILLED)
		require.Equal(t, 1, s.started("held"))
	})
}

// The entries between a sparse index entry and the beginning have gone, and those after it must all be listed.
func TestAListingGoesOnFromABeginningInTheMiddleOfItsOpenings(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		subject := named("crane")
		var jobs []string
		var opened []uint64
		for i := range 60 {
			jobs = append(jobs, fmt.Sprint(i))
			if i%20 == 3 {
				jobs[i] = "held" + jobs[i]
			}
			opened = append(opened, s.send(subject, order{Job: jobs[i]}).Position)
			time.Sleep(period / 40)
		}
		s.confirm(0)
		begins := s.begins(subject).GetAfter()
		require.Greater(t, begins, opened[4])
		want := slices.DeleteFunc(slices.Clone(jobs), func(job string) bool {
			i := slices.Index(jobs, job)
			return opened[i] <= begins && i%20 != 3
		})
		for _, size := range []uint32{0, 1, 7} {
			require.Equal(t, want, s.jobs(&tesselv1.ListCommitmentsRequest{Limit: size}))
		}
	})
}

func TestOpenWorkIsListedHoweverManyLaterEntriesHaveExpired(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		subject := named("crane")
		var want []string
		for i := range 600 {
			job := fmt.Sprint(i)
			if i%100 == 3 {
				job = "held" + job
				want = append(want, job)
			}
			s.send(subject, order{Job: job})
		}
		s.await("all have expired", func() bool { return s.begins(subject).GetAfter() == s.head(subject).Position })
		s.send(subject, order{Job: "new"})
		for _, size := range []uint32{0, 1, 4} {
			require.Equal(t, append(want, "new"), s.jobs(&tesselv1.ListCommitmentsRequest{Limit: size}))
			require.Equal(t, append(want, "new"), s.jobs(&tesselv1.ListCommitmentsRequest{Subject: subject, Limit: size}))
		}
	})
}

func TestAFeedIsToldThatItsCursorHasExpired(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		_, beforeAny, err := s.feed("")
		require.NoError(t, err)
		s.fill(5)
		_, behind, err := s.feed("")
		require.NoError(t, err)
		s.fill(5)
		_, caughtUp, err := s.feed("")
		require.NoError(t, err)
		s.awaitExpiry()

		for _, cursor := range []string{beforeAny, behind} {
			_, _, err = s.feed(cursor)
			require.True(t, refusal.Is(err, refusal.Expired), "%v", err)
		}
		_, fromOldest, err := s.feed("")
		require.NoError(t, err)
		require.Equal(t, caughtUp, fromOldest)
		s.send(named(0), order{Add: 1})
		for _, cursor := range []string{"", caughtUp} {
			entries, _, err := s.feed(cursor)
			require.NoError(t, err)
			require.Equal(t, 1, entries)
		}
	})
}

func TestARetiredSubjectsStateGoesWithItsLastEntry(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		s.fill(2)
		time.Sleep(period / 2)
		_, err := s.client.Admin().RetireSubject(t.Context(), &tesselv1.RetireSubjectRequest{Subject: named(0), By: "kim", Reason: "done"})
		require.NoError(t, err)
		s.await("its first entries expire", func() bool { return s.begins(named(0)) != nil })
		s.requireStates()
		s.awaitExpiry()

		_, err = s.client.API().GetState(t.Context(), &tesselv1.GetStateRequest{Subject: named(0)})
		require.True(t, refusal.Is(err, refusal.Expired), "%v", err)
		_, _, err = s.Load(t.Context(), s.client, named(0))
		require.True(t, refusal.Is(err, refusal.Expired), "%v", err)
		_, err = s.trySend(named(0), order{})
		require.True(t, refusal.Is(err, refusal.Retired), "%v", err)
		require.True(t, s.head(named(0)).Retired)
	})
}

func TestASubjectWithNoSoundStateHoldsItsShardBackUntilItRetires(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*site)
		hold  string
	}{
		"no host has its kind": {func(s *site) { s.unhosted = true }, "no running server or worker has the kind"},
		"its apply reads a clock": {func(s *site) {
			s.tallies = defineTallies(func(state *tally, _ int) { state.Count = int(s.ticks.Add(1)) })
		}, "two replays of its entries lead to different states"},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				s.found().confirm(period)
				s.send(named("odd"), order{Add: 1})
				c.spoil(s)
				s.restart()
				s.awaitHold(c.hold)
				require.Contains(t, s.holds(), named("odd"))
				s.requireNoneExpired()
				require.NotEmpty(t, s.files())
				_, err := s.client.Admin().RetireSubject(t.Context(), &tesselv1.RetireSubjectRequest{Subject: named("odd"), By: "kim", Reason: "done"})
				require.NoError(t, err)
				s.awaitExpiry()
			})
		})
	}
}

func TestABuildThatCannotReadABeginningNeverStartsItsSubjectEmpty(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		s.fill(3)
		s.awaitExpiry()

		s.tallies = defineTallies((*tally).add, tessel.Version(2))
		s.restart()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, _, err := s.obey.Send(ctx, s.client, named(0), order{Add: 1})
		require.ErrorContains(t, err, "no upgrade from version 1 of the state")
		_, err = s.client.API().GetState(t.Context(), &tesselv1.GetStateRequest{Subject: named(0)})
		require.ErrorContains(t, err, "no upgrade from version 1 of the state")
		_, _, err = s.Load(t.Context(), s.client, named(0))
		require.True(t, refusal.Is(err, refusal.Expired), "%v", err)

		s.tallies = defineTallies((*tally).add, tessel.Version(2), tessel.Upgrade(1, func(old tally) tally { return old }))
		s.restart()
		s.fill(1)
		s.requireStates()
		s.awaitExpiry()
		s.requireStates()
	})
}

func TestABuildWhoseStateHasAnotherShapeStopsAtABeginning(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		s.fill(1)
		s.awaitExpiry()
		type wider struct {
			Count int
			Mix   uint32
			Held  bool
		}
		next := tessel.Define[wider]("tally")
		tessel.Event(next, "added", func(*wider, int) {})
		tessel.Command(next, "obey", func(*tessel.Decision, wider, order) error { return nil })
		bound, err := next.Bind()
		require.NoError(t, err)
		s.Adjust = func(cfg *node.Config) { cfg.Kinds = []kind.Hosted{bound.Hosted()} }
		s.restart()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, _, err = s.obey.Send(ctx, s.client, named(0), order{Add: 1})
		require.ErrorContains(t, err, "this build cannot read their state")
		_, err = s.client.API().GetState(t.Context(), &tesselv1.GetStateRequest{Subject: named(0)})
		require.True(t, refusal.Is(err, refusal.Stopped), "%v", err)
	})
}

func TestInADeployOnlyTheBuildsThatCanReadABeginningAreGivenItsSubject(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		s.fill(3)
		s.awaitExpiry()
		sound := s.tallies
		s.tallies = defineTallies((*tally).add, tessel.Version(2))
		for _, name := range []string{"yard1", "yard2"} {
			s.Kill(name)
			s.Start(name)
			time.Sleep(3 * time.Second)
		}
		s.tallies = sound
		s.fill(1)
		for subject := range s.want {
			require.Equal(t, "yard3", s.head(subject).Holder.GetName())
		}
		s.awaitExpiry()
		s.requireStates()
	})
}

func TestAPeriodThatWasLengthenedIsNotShortenedUnasked(t *testing.T) {
	onSite(t, func(_ *testing.T, s *site) {
		s.settings = map[string]time.Duration{"yard1": 4 * period, "yard2": 4 * period, "yard3": 4 * period}
		s.found().confirm(period)
		s.fill(20)
		time.Sleep(period / 2)
		clear(s.settings)
		s.restart()
		time.Sleep(settled)
		s.requireNoneExpired()
		s.confirm(period)
		s.awaitExpiry()
	})
}

func TestAnIdleSubjectCanRetireOnceItsEntriesHaveExpired(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		before := time.Now()
		s.fill(1)
		s.awaitExpiry()
		retire := func(idleSince time.Time) error {
			_, err := s.client.Admin().RetireSubject(t.Context(), &tesselv1.RetireSubjectRequest{Subject: named(0), By: "kim", Reason: "idle", IdleSince: timestamppb.New(idleSince)})
			return err
		}
		require.ErrorContains(t, retire(before), "may not be idle")
		require.NoError(t, retire(time.Now().Add(-period)))
	})
}

func TestAnExportOfWhatIsLeftVerifiesFromItsBeginning(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.found().confirm(period)
		s.fill(2)
		s.awaitExpiry()
		s.fill(2)
		d := s.head(named(0))
		head := verify.Head{Subject: d.Subject, Position: d.Position, Hash: d.Hash, After: verify.StartOf(d.HistoryBegins)}
		read := head.Read().CloneVT()
		export := func() io.Reader {
			file, err := json.Marshal(verify.NewTitle(head))
			require.NoError(t, err)
			for entry, err := range s.reader().Journal(t.Context(), read) {
				require.NoError(t, err)
				line, err := apijson.Marshal(entry)
				require.NoError(t, err)
				file = slices.Concat(file, []byte("\n"), line)
			}
			return bytes.NewReader(file)
		}
		found, err := verify.File(export())
		require.NoError(t, err)
		require.Equal(t, head, found)
		head.After.Hash[0]++
		_, err = verify.File(export())
		require.ErrorContains(t, err, "breaks at position 3")
	})
}
