package seeded

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/sim/record"
	"github.com/tessel-freight/tessel/internal/sim/runner"
	"github.com/tessel-freight/tessel/internal/sim/scenario"
)

// lastSteps is the end of a day, all of whose steps must be saved. The callers
// of earlier ones may rightly give up before the faults are lifted.
const lastSteps = scenario.GiveUpAfter / 2

// clocksAskedEvery is how long a process may go on using a reading of a server's clock that has since been put right.
const clocksAskedEvery = time.Second

// demandReceipts fails unless the caller of each of the last steps was told that
// it is saved. The one other right answer is that a queued request expired, if two
// servers came back meanwhile, so that its shard may have been off and gone by wall clocks, and those of two servers were far out.
func demandReceipts(job *runner.Job, servers []*machine) error {
	manifest, err := job.Record.Manifest()
	if err != nil {
		return err
	}
	sent, answers, err := readCalls(job.Record)
	if err != nil {
		return err
	}
	sinceStart := func(at record.Time) time.Duration { return time.Duration(at - manifest.Start) }
	restarts := make([][]time.Duration, len(servers))
	for i, server := range servers {
		for _, at := range server.starts {
			restarts[i] = append(restarts[i], sinceStart(record.TimeOf(at)))
		}
	}
	unsaved := slices.DeleteFunc(sent, func(step record.Sent) bool {
		if excusedOnBoard(job.Plan, manifest.Start, step, answers[step.Step]) {
			return true
		}
		return sinceStart(step.Meant) < job.Plan.Duration-lastSteps || slices.ContainsFunc(answers[step.Step], func(a record.Answer) bool {
			return a.Status == record.Saved || a.Code == string(refusal.Expired) && wallClocksMisled(job.Plan, restarts, sinceStart(step.Meant), sinceStart(a.At))
		})
	})
	if len(unsaved) == 0 {
		return nil
	}
	step := unsaved[0]
	text := fmt.Sprintf("%d steps were never saved, such as %v of %s, sent at %v", len(unsaved), step.Step, job.Plan.SubjectID(step.Step.Subject), sinceStart(step.Meant))
	for _, a := range answers[step.Step] {
		text += fmt.Sprintf("\n  %v: %v %s", sinceStart(a.At), a.Status, a.Code)
	}
	return errors.New(text)
}

func readCalls(evidence *record.Record) (sent []record.Sent, answers map[record.StepID][]record.Answer, err error) {
	answers = map[record.StepID][]record.Answer{}
	parts, err := evidence.Parts()
	for i := 0; err == nil && i < len(parts); i++ {
		_, err = evidence.Scan(parts[i], func(item record.Item) error {
			switch item := item.(type) {
			case *record.Sent:
				sent = append(sent, *item)
			case *record.Answer:
				answers[item.Step] = append(answers[item.Step], *item)
			}
			return nil
		})
	}
	return sent, answers, err
}

// wallClocksMisled is given the times at which each server really started, whatever had stopped it.
func wallClocksMisled(plan *scenario.Plan, restarts [][]time.Duration, from, to time.Duration) bool {
	restarted := 0
	for _, starts := range restarts {
		if slices.ContainsFunc(starts, func(at time.Duration) bool { return from <= at && at <= to }) {
			restarted++
		}
	}
	var servers, subjects []uint32 // Each subject stands for the server that ran it, which may be any.
	for _, hit := range plan.Hits {
		if hit.Fault.Verb == scenario.Clock && hit.Fault.By.Abs() >= lastSteps && hit.At <= to && from <= hit.Until+clocksAskedEvery {
			servers, subjects = append(servers, hit.Members.Servers...), append(subjects, hit.Members.Subjects...)
		}
	}
	slices.Sort(servers)
	return restarted > 1 && len(slices.Compact(servers))+len(subjects) > 1
}
