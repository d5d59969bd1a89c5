package node_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/node/nodetest"
	"github.com/tessel-freight/tessel/internal/platform/longtest"
	"github.com/tessel-freight/tessel/internal/sim/fault"
)

// The tests here and in publicload_test.go repeat faults that other systems have
// had. journal/public-faults.md names them.

// ledBy returns each subject's hash while one server leads every shard.
func ledBy(t *testing.T, s *nodetest.Site, server string, subjects []string, through map[string]uint64) (hashes [][]byte) {
	c := s.Client()
	others := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == server })
	for _, other := range others {
		_, err := c.Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: other})
		require.NoError(t, err)
	}
	s.Await(server+" to lead", func(status *tesselv1.SiteStatus) bool { return nodetest.Host(status, server).Leads == nodetest.Shards })
	for _, subject := range subjects {
		page, err := c.API().ReadJournal(t.Context(), &tesselv1.ReadJournalRequest{Subject: subject, After: through[subject] - 1})
		require.NoError(t, err)
		hashes = append(hashes, page.Entries[0].Hash)
	}
	for _, other := range others {
		_, err := c.Admin().UndrainServer(t.Context(), &tesselv1.ServerRequest{Server: other})
		require.NoError(t, err)
	}
	return hashes
}

func TestAPowerCutAmongPausesLeavesOneHistory(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		load := s.StartLoad(12, 50*time.Millisecond)
		s.Net.CutBoth("s3", fault.Anyone)
		time.Sleep(2 * time.Second)
		s.Kill("s2")
		s.Net.CutBoth("s1", fault.Anyone)
		s.Start("s2")
		s.Net.HealBoth("s3", fault.Anyone)
		time.Sleep(3 * time.Second)
		s.Net.HealAll()
		s.AwaitHealth()
		load.Verify()
		heads := map[string]uint64{}
		for _, now := range describeAll(t, s.Client(), load.Subjects) {
			heads[now.Subject] = now.Position
		}
		first := ledBy(t, s, "s1", load.Subjects, heads)
		require.Equal(t, first, ledBy(t, s, "s2", load.Subjects, heads))
		require.Equal(t, first, ledBy(t, s, "s3", load.Subjects, heads))
	})
}

// requireOneWriterAtATime checks that a journal's epochs never fall, and that each has one run.
func requireOneWriterAtATime(t *testing.T, c *client.Client, subject string) {
	var last *tesselv1.Entry
	head := describe(t, c, subject).Position
	for link, err := range c.Follow(t.Context(), &tesselv1.ReadJournalRequest{Subject: subject}) {
		require.NoError(t, err)
		entry := link.Entry
		require.Equal(t, last.GetPosition()+1, entry.Position)
		require.True(t, entry.Epoch > last.GetEpoch() || entry.Epoch == last.Epoch && entry.Run == last.Run, "%v follows %v", entry, last)
		if last = entry; entry.Position >= head {
			return
		}
	}
}

func TestTakeoversWhoseMessagesAreLostOrLateLoseNothing(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		load, c := s.StartLoad(1, time.Millisecond), s.Client()
		subject := load.Subjects[0]
		time.Sleep(100 * time.Millisecond)
		for _, from := range s.Servers() {
			for _, to := range slices.DeleteFunc(s.Servers(), func(name string) bool { return name == from }) {
				for _, harm := range []func(){func() { s.Net.Cut(from, to) }, func() { s.Net.SetDelay(from, to, 150*time.Millisecond) }} {
					epoch := describe(t, c, subject).Epoch
					harm()
					_, err := c.Admin().TakeOverSubject(t.Context(), &tesselv1.TakeOverSubjectRequest{Subject: subject, Epoch: epoch})
					require.NoError(t, err)
					time.Sleep(300 * time.Millisecond)
					s.Net.HealAll()
					s.Net.SetDelay(from, to, 0)
					time.Sleep(500 * time.Millisecond)
				}
			}
		}
		load.Verify()
		require.Greater(t, describe(t, c, subject).Epoch, uint64(12))
		requireOneWriterAtATime(t, c, subject)
	})
}

func TestReplacingServersUnderKillsAndCutsLosesNothing(t *testing.T) {
	longtest.Only(t)
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		load, random := s.StartLoad(12, 200*time.Millisecond), rand.New(rand.NewPCG(1, 2))
		disturb := func() {
			servers := s.Servers()
			random.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
			time.Sleep(time.Duration(random.Int64N(int64(400 * time.Millisecond))))
			s.Kill(servers[0])
			s.Net.CutBoth(servers[1], fault.Anyone)
			time.Sleep(time.Second)
			s.Start(servers[0])
			s.Net.HealAll()
		}
		for old := 1; old <= 2; old++ {
			s.Start(s.Server(old + 3))
			s.Await("a move", nodetest.Moving)
			disturb()
			s.AwaitHealth()
			remove(t, s, s.Server(old))
			disturb()
			disturb()
			awaitRemoved(s, s.Server(old))
			s.Kill(s.Server(old))
		}
		s.AwaitHealth()
		load.Verify()
	})
}

func sendOnce(t *testing.T, c *client.Client, subject, id string, patience time.Duration) (*tesselv1.Receipt, error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	req := nodetest.Append(subject, id)
	req.RequestId = id
	return c.Send(ctx, req)
}

func TestARetryIsNotToldSavedWhileTheFirstTryIsOnOneDisk(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		const subject = "s/log/a"
		c := s.Client()
		_, err := sendOnce(t, c, subject, "first", time.Minute)
		require.NoError(t, err)
		leader := describe(t, c, subject).Holder.Name
		for _, follower := range s.Servers() {
			if follower != leader {
				s.Net.CutBoth(follower, fault.Anyone)
			}
		}
		for range 5 {
			receipt, err := sendOnce(t, c, subject, "doubtful", 100*time.Millisecond)
			require.Error(t, err, receipt)
		}
		s.Kill(leader)
		s.Net.HealAll()
		saved, err := sendOnce(t, c, subject, "doubtful", time.Minute)
		require.NoError(t, err)
		s.Start(leader)
		s.AwaitHealth()
		require.Equal(t, map[uint64]string{1: "first", saved.Position: "doubtful"}, nodetest.Events(t, c, subject))
	})
}

func TestOneIDOnManySubjectsIsRememberedForEach(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		c, first := s.Client(), map[string]uint64{}
		retryAll := func() {
			for i := range nodetest.Shards + 1 { // so that two share a shard
				subject := fmt.Sprint("s/log/", i)
				receipt, err := sendOnce(t, c, subject, "shared", time.Minute)
				require.NoError(t, err)
				if first[subject] == 0 {
					first[subject] = receipt.Position
				}
				require.Equal(t, first[subject], receipt.Position)
				require.Equal(t, 1, count(nodetest.Events(t, c, subject), "shared"))
			}
		}
		retryAll()
		pad(t, s, "s/log/0", 40) // enough for a snapshot
		retryAll()
		_, err := c.Admin().DrainServer(t.Context(), &tesselv1.ServerRequest{Server: describe(t, c, "s/log/0").Holder.Name})
		require.NoError(t, err)
		time.Sleep(time.Second)
		retryAll()

		all := s.Servers()
		require.NoError(t, c.Close())
		s.Kill(all...)
		time.Sleep(10 * time.Minute)
		s.Start(all...)
		c = s.Client()
		retryAll()
	})
}

func count(events map[uint64]string, event string) (n int) {
	for _, found := range events {
		if found == event {
			n++
		}
	}
	return n
}

func TestReadersSeeEachEntryOnceThroughLagCutsAndStalls(t *testing.T) {
	inSite(t, 3, func(t *testing.T, s *nodetest.Site) {
		const entries = 400
		load := s.StartLoad(1, 20*time.Millisecond)
		subject := load.Subjects[0]
		time.Sleep(100 * time.Millisecond)
		read := func(c *client.Client, stallAt uint64, seen chan<- map[uint64]string) {
			events, position := map[uint64]string{}, uint64(0)
			defer func() { seen <- events }()
			for link, err := range c.Follow(t.Context(), &tesselv1.ReadJournalRequest{Subject: subject}) {
				if position++; err != nil || link.Entry.Position != position {
					t.Errorf("after entry %d came %v, %v", position-1, link, err)
					return
				}
				for _, event := range link.Entry.Events {
					events[position] += event.Type
				}
				switch position {
				case stallAt:
					time.Sleep(10 * time.Second)
				case entries:
					return
				}
			}
		}
		seen := make(chan map[uint64]string)
		go read(s.Client(), 0, seen)
		go read(s.Client(), 20, seen)
		for _, server := range s.Servers() {
			// One server lags, and then is the one that the readers can still reach.
			others := slices.DeleteFunc(s.Servers(), func(name string) bool { return name == server })
			for _, other := range others {
				s.Net.SetDelay(other, server, 200*time.Millisecond)
			}
			time.Sleep(time.Second)
			for _, other := range others {
				s.Net.CutBoth(other, server)
				s.Net.CutBoth(other, "client")
			}
			time.Sleep(time.Second)
			for _, other := range others {
				s.Net.SetDelay(other, server, 0)
			}
			s.Net.HealAll()
			time.Sleep(time.Second)
		}
		prompt, stalled := <-seen, <-seen
		load.Verify()
		journal := nodetest.Events(t, s.Client(), subject)
		for position := range journal {
			if position > entries {
				delete(journal, position)
			}
		}
		require.Equal(t, journal, prompt)
		require.Equal(t, journal, stalled)
	})
}
