//go:build long

package test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
)

var schemas = flag.String("schemas", "", "a folder that has the official json_schemas as 2.1.0/ and 3.0.1/; without it, only the vehicles' library checks the messages")

// record is what the vehicles say that they got and did.
type record struct {
	// count is by what happened, and then by job.
	count    map[string]map[string]int
	messages []note
}

type note struct {
	What, Job, Vehicle string
	Message            json.RawMessage
}

func (f *fleet) readRecord() record {
	r := record{count: map[string]map[string]int{"order": {}, "instantActions": {}, "drive": {}, "finish": {}, "cancel": {}}}
	text, _ := os.ReadFile(f.path("record")) // There is none before the first message.
	for line := range bytes.Lines(text) {
		var n note
		if json.Unmarshal(line, &n) != nil {
			continue // It is being written.
		}
		if r.count[n.What][n.Job]++; n.Message != nil {
			r.messages = append(r.messages, n)
		}
	}
	return r
}

func jobName(c *tesselv1.Commitment) string {
	var order struct{ Nodes []struct{ NodeID string } }
	_ = json.Unmarshal(c.Promise.Data, &order) // The test wrote it.
	return order.Nodes[len(order.Nodes)-1].NodeID
}

func (f *fleet) judge(faults int) {
	r, tally, calm := f.readRecord(), map[string]int{}, map[string]int{}
	for _, j := range f.jobs {
		end, err := f.client.API().GetCommitment(f.Context(), &tesselv1.GetCommitmentRequest{Subject: j.subject, Id: j.id})
		require.NoError(f, err)
		drives, finished := r.count["drive"][j.name], r.count["finish"][j.name] > 0
		fulfilled, basis := end.State == tesselv1.CommitmentState_FULFILLED, end.Settlement.Basis
		assert.LessOrEqual(f, r.count["order"][j.name], 1, "%s came to its vehicle twice", j.name)
		assert.LessOrEqual(f, drives, 1, "%s was driven twice", j.name)
		if basis == tesselv1.Basis_RULING {
			// The operator looked at one moment. What the vehicle did after that must show.
			assert.True(f, fulfilled == finished || end.Contradiction != nil, "%s finished unnoticed after its ruling: %v", j.name, end)
		} else {
			assert.Equal(f, finished, fulfilled, "%s: %v", j.name, end)
			assert.Nil(f, end.Contradiction, j.name)
		}
		if basis == tesselv1.Basis_REPORT {
			assert.Zero(f, drives, "%s was refused, and driven", j.name)
		}
		sort, _, _ := strings.Cut(j.name, "-")
		if stopped := r.count["cancel"][j.name] > 0; stopped {
			assert.True(f, end.CancelRequested, "%s was stopped by another order's cancel", j.name)
			tally["stopped by a cancelOrder"]++
		} else if sort == "unwanted" && drives > 0 {
			assert.Equal(f, tesselv1.Basis_RULING, basis, "only a restart of its vehicle can have ended %s", j.name)
		}
		// On a busy machine a server may be taken for dead even while it is calm, which can keep a call from leaving.
		if j.calm && r.count["order"][j.name] > 0 {
			calm[sort]++
			assert.NotEqual(f, tesselv1.Basis_RULING, basis, "%s needed an operator", j.name)
			assert.Equal(f, sort == "plain" || sort == "acting" || sort == "racing" && finished, fulfilled, "%s: %v", j.name, end)
			assert.Equal(f, sort == "rejected", drives == 0, "%s: %v", j.name, end)
		}
		tally[fmt.Sprintf("%v by %v with %d drives", end.State, basis, drives)]++
	}
	f.Logf("%d vehicles, %d orders, %d messages, %d faults: %v", len(f.names), len(f.jobs), len(r.messages), faults, tally)
	for _, sort := range sorts {
		assert.Greater(f, calm[sort], len(f.names), "too few %s orders came while it was calm, of two for each vehicle", sort)
	}
	f.judgeJournals(r)
	if *schemas != "" {
		f.judgeMessages(r)
	}
}

// judgeJournals looks for each vehicle's last job in its journal.
func (f *fleet) judgeJournals(r record) {
	last := map[string]string{}
	for _, n := range r.messages {
		if r.count["finish"][n.Job] > 0 {
			last[n.Vehicle] = n.Job
		}
	}
	require.Len(f, last, len(f.names))
	for serial, job := range last {
		req := &tesselv1.ReadJournalRequest{Subject: "yard/log/sim/" + serial}
		f.await(req.Subject+" shows "+job, func() bool {
			page, err := f.client.API().ReadJournal(f.Context(), req)
			require.NoError(f, err)
			for _, saved := range page.Entries {
				for _, event := range saved.Entry.Events {
					if event.Type == "order" && bytes.Contains(event.Data, fmt.Appendf(nil, `"lastNodeId":%q`, job)) {
						return true
					}
				}
				req.After = saved.Entry.Position
			}
			return false
		})
	}
}

func (f *fleet) judgeMessages(r record) {
	compiler := jsonschema.NewCompiler()
	compiler.AssertFormat()
	for _, n := range r.messages {
		message, err := jsonschema.UnmarshalJSON(bytes.NewReader(n.Message))
		require.NoError(f, err)
		version := map[any]string{"2.1.0": "2.1.0", "3.0.0": "3.0.1"}[message.(fields)["version"]]
		schema, err := compiler.Compile(filepath.Join(*schemas, version, n.What+".schema"))
		require.NoError(f, err)
		require.NoError(f, schema.Validate(message), "%s", n.Message)
	}
}
