package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/cli/render"
	"github.com/tessel-freight/tessel/internal/core/refusal"
)

// tellRulings prints a line for each ruling and then a summary, and fails if any ruling did.
func (r *remote) tellRulings(cmd *cobra.Command, plan []*ruling) error {
	counts := map[progress]int{}
	var worst *tesselv1.Refusal
	for _, next := range plan {
		counts[next.progress]++
		if next.why != nil && (worst == nil || next.why.Retryable() && !refusal.Is(worst, refusal.Unknown)) {
			worst = next.why
		}
		if err := r.tellRuling(next); err != nil {
			return err
		}
	}
	var summary []string
	for _, p := range []progress{planned, applied, pending, already, failed} {
		if counts[p] > 0 {
			summary = append(summary, fmt.Sprint(counts[p], " ", p))
		}
	}
	cmd.PrintErrln(cmp.Or(strings.Join(summary, ", "), "No commitments") + ".")
	if counts[planned] > 0 {
		cmd.PrintErrln("Nothing was changed. To rule, for good, give --file and --yes. A dry run writes that file with --save.")
	}
	if slices.ContainsFunc(plan, func(one *ruling) bool { return one.progress == planned && one.state == 0 }) {
		cmd.PrintErrln("The rows with ? have no ruling. Find out what became of each, and fill it in or delete it.")
	}
	if worst != nil {
		return refusal.New(refusal.Code(worst.Code), "%d of %d could not be ruled; running the command again is safe", counts[failed], len(plan))
	}
	return nil
}

func (r *remote) tellRuling(one *ruling) error {
	c := one.commitment
	line := fmt.Sprintf("%-9s  %-9s", one.progress, cmp.Or(one.word(), "?"))
	if one.line > 0 {
		line += fmt.Sprintf("  line %d", one.line)
	}
	if c != nil {
		line += "  " + render.CommitmentName(c) + "  key " + render.Text(c.IdempotencyKey)
	}
	if one.why != nil {
		line += "  " + render.Text(one.why.Error())
	} else if one.line > 0 {
		line += "  because " + render.Text(one.reason)
	}
	if r.json {
		text, err := json.Marshal(struct {
			Result     progress `json:"result"`
			Line       int      `json:"line,omitempty"`
			Subject    string   `json:"subject,omitempty"`
			ID         string   `json:"id,omitempty"`
			Key        string   `json:"key,omitempty"`
			Ruling     string   `json:"ruling"`
			NotStarted bool     `json:"not_started,omitempty"`
			Code       string   `json:"code,omitempty"`
			Error      string   `json:"error,omitempty"`
		}{one.progress, one.line, c.GetSubject(), c.GetId(), c.GetIdempotencyKey(), one.state.String(), one.notStarted && one.state != 0, one.why.GetCode(), one.why.GetReason()})
		if err != nil {
			return err
		}
		line = string(text)
	}
	_, err := fmt.Fprintln(r.out, line)
	return err
}
