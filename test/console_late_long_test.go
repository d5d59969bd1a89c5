//go:build long

package test

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

func (b *browser) subjectsIn(title string) []string {
	return regexp.MustCompile(`yard/log/[\w-]+`).FindAllString(b.text(card(title)), -1)
}

func TestConsoleSaysWhichJobsAreLateOrStuckTheWorstFirst(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	api := s.Servers[0].API
	var late, overdue []string
	never := time.Now().Add(time.Hour).Format(time.RFC3339)
	for i := range 8 {
		late, overdue = append(late, fmt.Sprint("yard/log/job-", i)), append(overdue, fmt.Sprint("yard/log/lift-", i))
		s.append(late[i], lateJob([]string{"aurora", markup}[i%2], time.Duration(9-i)*time.Hour))
		s.append(overdue[i], fmt.Sprintf(`{"commitments":[{"target":"crane","earliest_start":%q,"deadline":%q}]}`, never, time.Now().Add(time.Duration(i-9)*time.Hour).Format(time.RFC3339)))
	}
	// Neither has a deadline. One waits behind a doubt, and one for a crane that does not answer.
	doubted := s.append("yard/log/behind", `{"commitments":[{"target":"crane","data":{"jam":true}},{"target":"crane","after_previous":true}]}`).Commitments[0]
	s.awaitCommitment("yard/log/behind", doubted, inDoubt)
	require.NoError(t, s.crane.Close())
	s.append("yard/log/refused", `{"commitments":[{"target":"crane"}]}`)

	b.open(api, "")
	b.awaitText(card("Late subjects"), "waiting for a tractor", "9 h")
	b.awaitText(card("Overdue"), overdue[0])
	require.Equal(t, late, b.subjectsIn("Late subjects"))
	require.Equal(t, overdue, b.subjectsIn("Overdue"))
	b.press(card("Late subjects"), "vessel=<img")
	b.awaitText("h1", "Late or stuck")
	b.awaitText(card("Late subjects"), late[7])
	require.Equal(t, []string{late[1], late[3], late[5], late[7]}, b.subjectsIn("Late subjects"))
	require.Zero(t, b.count("main :is(img, script)"))

	b.open(api, "late?waited=1&all_sites=true")
	b.awaitText(card("Stuck commitments"), "it follows commitment "+doubted, "yard/log/refused")
	b.awaitText(card("Overdue commitments"), "waits for its earliest start")
	require.Equal(t, "yard/log/behind", b.subjectsIn("Stuck commitments")[0])
	require.NotContains(t, b.text(card("Stuck commitments")), "lift-")
	require.NotContains(t, b.text("main"), "ignores")
	b.snap("late")
	b.press(card("Late subjects"), late[0])
	b.awaitText(card("Who it is"), "vessel=aurora", "late", "waiting for a tractor")
	b.awaitText(card("What it did"), "vessel=aurora", "waiting for a tractor")
}

func TestConsoleSaysWhatACraneStillHasToDoAndRulesThatItNeverStarted(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	api := s.Servers[0].API
	owe := func(subject, crane, terms string) string {
		return s.append(subject, fmt.Sprintf(`{"commitments":[{"target":"crane","destination":%q%s}]}`, crane, terms)).Commitments[0]
	}
	later := fmt.Sprintf(`,"earliest_start":%q`, time.Now().Add(time.Hour).Format(time.RFC3339))
	s.awaitCommitment("yard/log/done", owe("yard/log/done", "crane-14", ""), settled)
	owe("yard/log/later", "crane-14", later)
	owe("yard/log/elsewhere", "crane-1", later)
	jammed := owe("yard/log/jammed", "crane-14", `,"data":{"jam":true}`)
	s.awaitCommitment("yard/log/jammed", jammed, inDoubt)

	b.open(api, "commitments")
	b.awaitText(card("Results"), "yard/log/done")
	act(b, chromedp.SendKeys(chromedp.CSS("main [name=destination]"), "crane-14\r"))
	await(t, "only its unsettled work is left", func() bool { return len(b.subjectsIn("Results")) == 2 })
	require.Equal(t, []string{"yard/log/jammed", "yard/log/later"}, b.subjectsIn("Results"))
	b.awaitText(card("Results"), "1 in doubt, 0 under way, 1 waiting")
	b.snap("crane")
	b.press(card("Results"), "Resolve")
	act(b, chromedp.Click(chromedp.CSS("dialog [value=NOT_STARTED]")))
	b.keys("\tthe crane never got it\tkim\r")
	b.press("dialog", "Record as not started")
	require.True(t, s.awaitCommitment("yard/log/jammed", jammed, settled).Settlement.NotStarted)
	await(t, "its row goes", func() bool { return len(b.subjectsIn("Results")) == 1 })

	b.open(api, "commitments?destination=crane-14&states=ALL")
	b.awaitText(card("Results"), "yard/log/done", "ruling that it never started by kim")
	b.open(api, "commitments?subject=else")
	b.awaitText(card("Results"), "yard/log/elsewhere")
	require.Len(t, b.subjectsIn("Results"), 1)
}

func TestConsoleFindsTheLongestStuckAmongThousandsAndSortsACranesWork(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	require.NoError(t, s.crane.Close())
	var oldest []string
	for i := range 12 { // Their names come last in every shard.
		oldest = append(oldest, fmt.Sprint("yard/log/z-", i))
		s.append(oldest[i], fmt.Sprintf(`{"commitments":[{"target":"crane","destination":"crane-14","deadline":%q}]}`, time.Now().Add(time.Duration(20-i)*time.Hour).Format(time.RFC3339)))
		time.Sleep(2 * time.Millisecond) // The console goes by milliseconds.
	}
	for i := range 30 {
		s.append(fmt.Sprint("yard/log/a-", i), `{"commitments":[`+strings.Repeat(`{"target":"crane"},`, 99)+`{"target":"crane"}]}`)
	}
	b.open(s.Servers[0].API, "late?waited=0")
	b.awaitText(card("Stuck commitments"), "The first 50 of 200+")
	// One that is being tried just then is not waiting.
	var places []int
	for _, subject := range b.subjectsIn("Stuck commitments") {
		if place := slices.Index(oldest, subject); place >= 0 {
			places = append(places, place)
		}
	}
	require.Greater(t, len(places), len(oldest)/2)
	require.IsIncreasing(t, places)
	require.Contains(t, oldest, b.subjectsIn("Stuck commitments")[0])

	slices.Reverse(oldest)
	b.open(s.Servers[0].API, "commitments?destination=crane-14")
	await(t, "the earliest deadline is first", func() bool { return slices.Equal(oldest, b.subjectsIn("Results")) })
}

func TestConsoleShowsAStopAndItsAnswer(t *testing.T) {
	_, brakes, targets := startGarageWithBrakes(t)
	s, b := startSiteWith(t, targets), startBrowser(t)
	const job = "yard/log/job"
	id := s.append(job, `{"commitments":[{"target":"drive"}]}`).Commitments[0]
	b.open(s.Servers[0].API, subjectPage(job))
	b.awaitText("main", "accepted by the outside system")
	s.append(job, fmt.Sprintf(`{"cancel":[%q]}`, id))
	b.awaitText(card("What it owes"), "cancel requested", "stop unanswered", "HTTP 502")
	brakes.answer(http.StatusUnprocessableEntity)
	b.awaitText(card("What it owes"), "stop refused", "over the ship")
	b.awaitText(card("What it did"), "stop unanswered", "stop refused")
	b.snap("stop")
}

func TestConsoleShowsASubjectsRefusedAndDiscardedMessages(t *testing.T) {
	s, b := startSite(t), startBrowser(t)
	s.startWorker("w1")
	sender := pads.Subject(devcluster.Site, "sender")
	order(s, pester, sender, pads.Subject(devcluster.Site, "busy"))
	order(s, post, sender, letter{To: "nroth/pad/a"})
	s.run(t, "message", "discard", sender, "--to", "nroth/pad/a", "--reason", markup, "--by", "kim")
	b.open(s.Servers[0].API, subjectPage(sender))
	b.awaitText(card("Refused messages"), "yard/pad/busy", "busy: not now")
	b.awaitText(card("Discarded"), "1 message to nroth/pad/a", "by kim: "+markup)
	b.awaitText(card("What it did"), "1 message to nroth/pad/a, by kim")
	require.Zero(t, b.count("main :is(img, script)"))
}
