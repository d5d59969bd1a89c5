package release

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/test/release/depot"
)

const tooOld = `its code reads event "noted" up to version 1, and not version 2`

// withCanary has s1 write version 2 into some journals, which the other servers cannot read.
func (s *memorySite) withCanary() (names []string) {
	s.runs = map[string]string{"s1": "2", "s2": "unprepared", "s3": "unprepared"}
	s.startServers()
	s.AwaitHealth()
	for i := range 8 {
		name := fmt.Sprint("box", i)
		s.order(name, depot.Order{Note: "first " + name})
		require.NoError(s.t, s.move(name, "s1"))
		s.await("the canary has "+name, func() bool { return s.describe(name).PinnedTo == "s1" })
		s.order(name, depot.Order{Note: "second " + name})
		_, err := s.client.Admin().MoveSubject(s.t.Context(), &tesselv1.MoveSubjectRequest{Subject: id(name)})
		require.NoError(s.t, err)
		names = append(names, name)
	}
	return names
}

func (s *memorySite) requireServedBy(server, note string, names []string) {
	s.t.Helper()
	for _, name := range names {
		s.order(name, depot.Order{Note: note + name})
		require.Equal(s.t, server, s.describe(name).Holder.GetName(), name)
	}
}

func TestASubjectStaysWithTheOnlyServerThatReadsIt(t *testing.T) {
	inMemory(t, func(t *testing.T, s *memorySite) {
		names := s.withCanary()
		time.Sleep(20 * time.Second) // Subjects follow their shard's leader, if it can read them.
		s.requireServedBy("s1", "unpinned ", names)
		require.True(t, refusal.Is(s.move(names[0], "s2"), refusal.NoHost))
		s.deploy("2", "s1")
		s.requireServedBy("s1", "restarted ", names)

		_, err := s.client.Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: "s1"})
		require.NoError(t, err)
		s.awaitProblem("s1 keeps 8 subjects that no other host can read, such as yard/depot/box0")
		require.Contains(t, s.problems(), tooOld)
		s.requireServedBy("s1", "draining ", names)

		s.deploy("1", "s3")
		s.Await("the drain", func(status *tesselv1.SiteStatus) bool {
			return status.Hosts[0].Drained && len(status.Problems)+len(status.Warnings) == 0
		})
		s.requireServedBy("s3", "drained ", names)
	})
}

func TestSubjectsAreNotYieldedToALeaderThatCannotReadThem(t *testing.T) {
	inMemory(t, func(t *testing.T, s *memorySite) {
		names := s.withCanary()
		s.requireServedBy("s1", "before ", names)
		epochs := map[string]uint64{}
		for _, name := range names {
			epochs[name] = s.describe(name).Epoch
		}
		for _, server := range []string{"s2", "s3"} {
			s.deploy("unprepared", server)
			time.Sleep(20 * time.Second) // Its shards come back to it.
		}
		s.requireServedBy("s1", "after ", names)
		for _, name := range names {
			require.Equal(t, epochs[name], s.describe(name).Epoch, name)
		}
	})
}

func TestARollbackThatGoesTooFarIsNamedAndLosesNothing(t *testing.T) {
	inMemory(t, func(t *testing.T, s *memorySite) {
		names := s.withCanary()
		s.order(names[0], depot.Order{Note: "later", After: 5 * time.Second})
		s.deploy("unprepared", "s1")
		s.awaitProblem("was asked to run 1 subjects that it cannot read, such as yard/depot/box0: " + tooOld)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := s.client.Send(ctx, request(names[1], depot.Order{Note: "refused"}))
		require.ErrorContains(t, err, tooOld)

		s.deploy("1", "s2")
		s.awaitNotes(names, "rang later")
		s.requireServedBy("s2", "mended ", names)
		s.await("all is well", func() bool { return s.problems() == "" })
	})
}

func (s *memorySite) withTractor(build string) {
	s.runs = map[string]string{"s1": "2", "s2": "2", "s3": "2", "t1": build}
	s.startServers()
	s.startTractor("t1")
	s.awaitOnBoard("t1")
	s.order("t1", depot.Order{Note: "on board"})
}

// requireKeptAshore also mends the tractor, which must then be given its subject.
func (s *memorySite) requireKeptAshore() {
	s.awaitProblem("1 tractors cannot run their subjects until they get newer code, such as t1 (yard/depot/t1): " + tooOld)
	s.order("t1", depot.Order{Note: "ashore", After: 10 * time.Second, Lift: true})
	s.awaitAshore("t1")
	epoch := s.describe("t1").Epoch
	require.ErrorContains(s.t, s.move("t1", "t1"), tooOld)
	s.awaitNotes([]string{"t1"}, "on board", "ashore", "rang ashore", "lifted ashore")
	time.Sleep(30 * time.Second)
	require.Equal(s.t, epoch, s.describe("t1").Epoch, "it was not passed to and fro")
	require.Regexp(s.t, `(?s)servers \(3\): s1, s2, s3\n  kind depot\n    event "noted": writes 2, reads up to 2\n.*`+
		`tractors \(1\): t1\n  kind depot\n    event "noted": writes 1, reads up to 1\nt1 cannot run`, render.Code(s.status()))

	s.deploy("1", "t1")
	s.awaitOnBoard("t1")
	s.order("t1", depot.Order{Note: "back"})
	require.Zero(s.t, s.describe("t1").RejectedCount)
	s.await("all is well", func() bool { return s.problems() == "" })
}

func TestATractorIsNotGivenBackWhatItCannotRead(t *testing.T) {
	inMemory(t, func(t *testing.T, s *memorySite) {
		s.withTractor("unprepared")
		s.killTractor("t1")
		time.Sleep(2 * lease) // Its lease lapses.
		s.order("t1", depot.Order{Note: "while away"})
		s.startTractor("t1")
		s.requireKeptAshore()
		for _, linked := range s.journal("t1") {
			if linked.Entry.HandOver.GetTo() == "t1" {
				require.Less(t, time.Since(linked.Entry.Time.AsTime()), 20*time.Second, "it was handed over before the tractor was mended")
			}
		}
	})
}

func TestATractorThatIsRolledBackTooFarGivesItsSubjectToAServer(t *testing.T) {
	inMemory(t, func(t *testing.T, s *memorySite) {
		s.withTractor("2")
		for _, server := range servers {
			s.Net.CutBoth("t1", server)
		}
		_, err := s.tractors["t1"].Send(t.Context(), request("t1", depot.Order{Note: "offline"}))
		require.NoError(t, err)
		s.deploy("unprepared", "t1")
		for _, server := range servers {
			s.Net.HealBoth("t1", server)
		}
		s.await("it has lost its subject", func() bool { return !s.describe("t1").Holder.IsTractor() })
		s.requireKeptAshore()
		s.awaitNotes([]string{"t1"}, "offline")
	})
}

func TestEveryServerKnowsATractorsCodeAfterItFollowsItsLeader(t *testing.T) {
	inMemory(t, func(t *testing.T, s *memorySite) {
		s.withTractor("1")
		for range 2 {
			for _, server := range servers {
				s.deploy("2", server)
				time.Sleep(25 * time.Second)
				for _, asked := range servers {
					status, err := s.adminOf(asked).GetSite(t.Context(), new(tesselv1.GetSiteRequest))
					require.NoError(t, err)
					require.NotNil(t, status.Code[1].Code.Kind(depot.Name), "%s after the restart of %s: %v", asked, server, status.Code)
				}
			}
		}
	})
}
