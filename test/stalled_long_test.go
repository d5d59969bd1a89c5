//go:build long

package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

func toy(name any) string { return fmt.Sprint(devcluster.Site, "/toy/", name) }

func (s *site) siteStatus() *tesselv1.SiteStatus {
	status, err := s.client.Admin().GetSite(s.context(), new(tesselv1.GetSiteRequest))
	require.NoError(s.t, err)
	return status
}

func (s *site) tryToy(subject, command string, payload any) error {
	data, err := json.Marshal(payload)
	if err == nil {
		_, err = s.client.Send(s.t.Context(), &tesselv1.SendRequest{Subject: subject, Command: command, Data: data})
	}
	return err
}

func (s *site) play(subject, command string, payload any) {
	require.NoError(s.t, s.tryToy(subject, command, payload))
}

func (s *site) counted(subject string) (count int) {
	for _, e := range s.journal(subject) {
		count += len(e.Entry.Events)
	}
	return count
}

func (s *site) command(t *testing.T, args ...string) string {
	return run(t, 0, append(args, "--server", strings.Join(s.Addresses(), ","))...)
}

func (s *site) awaitWarning(t *testing.T, text string) {
	await(t, "status warns of "+text, func() bool { return strings.Contains(strings.Join(s.siteStatus().Warnings, "\n"), text) })
}

func (s *site) allLogs() (logs string) {
	for _, server := range s.Servers {
		logs += logOf(s.t, server.Process)
	}
	return logs
}

func (s *site) fetch(path string) string { return s.fetchFrom(s.Servers[0].API, path) }

func (s *site) fetchFrom(api, path string) string {
	response, err := http.Get("http://" + api + path)
	require.NoError(s.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return string(body)
}

func TestATimerOutlivesAReleaseThatFailsOnIt(t *testing.T) {
	s := startApplication(t)
	s.play(toy("clock"), "tick", nil)
	s.deploy(buggyRelease, s.Servers...)
	s.awaitWarning(t, toy("clock"))
	require.NotContains(t, s.command(t, "status", devcluster.Site), "all is well")
	require.Regexp(t, `timer next fired; try \d+ failed: handler_failed: panic: a bug in tick`, s.command(t, "parked", "list"))
	require.Contains(t, s.fetch("/v1/parked?subject="+toy("clock")), "a bug in tick")
	require.Regexp(t, `a bug in tick.*application_long_test.go`, s.allLogs())
	await(t, "a metric shows it", func() bool { return strings.Contains(s.fetch("/metrics"), "\ntessel_parked 1\n") })
	// After so many tries, only a new host can bring the next within this test's patience.
	for s.describe(toy("clock")).Parked[0].Failures < 10 {
		s.command(t, "parked", "retry", "--all")
	}

	ticks := s.counted(toy("clock"))
	s.deploy(firstRelease, s.Servers...)
	await(t, "the timer goes on", func() bool { return s.counted(toy("clock")) > ticks+3 })
	await(t, "the warning ends", func() bool { return len(s.siteStatus().Warnings) == 0 })
}

func TestMessagesWithANewCommandOutliveARollingDeploy(t *testing.T) {
	s := startApplication(t)
	greetings := mailing{Count: 3}
	for i := range 30 {
		greetings.To = append(greetings.To, toy(i))
	}
	s.deploy(newerRelease, s.Servers[0])
	s.play(toy("sender"), "count", nil)
	s.command(t, "subject", "move", toy("sender"), s.Servers[0].Name)
	await(t, "the sender runs the newer release", func() bool { return s.tryToy(toy("sender"), "mail-greetings", greetings) == nil })
	s.awaitWarning(t, `has no command "greet"`)

	s.deploy(newerRelease, s.Servers[1:]...)
	for _, receiver := range greetings.To {
		await(t, receiver+" has all its messages", func() bool { return s.counted(receiver) == greetings.Count })
	}
}

func TestAHandlerThatNeverReturnsIsNamedAndHoldsUpNoStop(t *testing.T) {
	s := startApplication(t)
	s.play(toy("stuck"), "hang-soon", nil)
	holder := s.holder(toy("stuck"))
	s.awaitWarning(t, "a handler does not return ("+toy("stuck"))
	require.Regexp(t, `does not return.*subject=`+toy("stuck")+`.*application_long_test.go`, s.allLogs())

	began := time.Now()
	holder.Stop()
	t.Logf("the stop took %v", time.Since(began))
	require.Less(t, time.Since(began), 5*time.Second)
	require.ErrorContains(t, holder.Obituary(), "exit status 0")
}

func TestASubjectThatKillsItsServersIsSetAsideUntilAnOperatorBringsItBack(t *testing.T) {
	s := startApplication(t)
	deaths := 0
	revive := func() {
		for _, server := range s.Servers {
			if !server.Running() {
				deaths++
				require.NoError(t, server.Start())
			}
		}
	}
	s.play(toy("deadly"), "overflow-soon", nil)
	await(t, "it is set aside", func() bool {
		revive()
		return strings.Contains(s.allLogs(), toy("deadly")+" is set aside")
	})
	s.awaitWarning(t, "set aside for killing its process ("+toy("deadly"))
	before := deaths
	for end := time.Now().Add(12 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		revive()
		s.play(toy("bystander"), "count", nil)
	}
	t.Logf("servers died %d times", deaths)
	require.Equal(t, before, deaths)

	require.Contains(t, s.command(t, "parked", "list"), "is set aside")
	s.command(t, "parked", "discard", toy("deadly"), fmt.Sprint(s.describe(toy("deadly")).Inbox[0].Sequence), "--by", "ann", "--reason", "a cycle")
	s.command(t, "parked", "retry", toy("deadly"))
	s.play(toy("deadly"), "count", nil)
	require.True(t, slices.ContainsFunc(s.journal(toy("deadly")), func(e *tesselv1.JournalEntry) bool {
		return refusal.Is(e.Entry.Request.GetRefusal(), refusal.Discarded) && e.Entry.Request.Refusal.Reason == "by ann: a cycle"
	}))
	revive()
	require.Equal(t, before, deaths)
}

// medianTime is how long a command takes to make a toy count, over many toys.
func (s *site) medianTime(group, command string, payload func(to string) any) time.Duration {
	var times []time.Duration
	for i := range 201 {
		from, to := toy(fmt.Sprint(group, "-", i)), toy(fmt.Sprint(group, "-to-", i))
		if payload(to) == nil {
			to = from
		}
		began := time.Now()
		s.play(from, command, payload(to))
		for s.counted(to) == 0 {
			require.Less(s.t, time.Since(began), patience)
		}
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	return times[len(times)/2]
}

func TestQueuesStuckOnALostSiteSlowNoOtherSubject(t *testing.T) {
	const queues, messages = 2000, 100
	s := startApplication(t)
	measure := func(group string) (message, claim time.Duration) {
		message = s.medianTime(group+"-mail", "mail", func(to string) any { return mailing{[]string{to}, 1} })
		claim = s.medianTime(group+"-claim", "claim", func(string) any { return nil })
		t.Logf("%s: a message takes %v, and a commitment with a key %v", group, message, claim)
		return message, claim
	}
	calmMessage, calmClaim := measure("calm")

	var senders errgroup.Group
	senders.SetLimit(32)
	for i := range queues {
		senders.Go(func() error { return s.tryToy(toy(i), "mail", mailing{[]string{"lost/toy/a"}, messages}) })
	}
	require.NoError(t, senders.Wait())
	message, claim := measure("stuck")
	began := time.Now()
	s.fetch("/metrics")
	t.Logf("/metrics takes %v", time.Since(began))
	require.Less(t, time.Since(began), time.Second)
	require.Less(t, message, 2*calmMessage+time.Millisecond)
	require.Less(t, claim, 2*calmClaim+time.Millisecond)

	await(t, "a metric counts them", func() bool {
		return strings.Contains(s.fetch("/metrics"), fmt.Sprintf("\ntessel_message_queues_stuck %d\n", queues))
	})
	require.Regexp(t, `undelivered +100 to lost/toy/a.*has no leader`, s.command(t, "subject", "describe", toy(0)))
	require.Contains(t, s.allLogs(), "messages are not being delivered")
}
