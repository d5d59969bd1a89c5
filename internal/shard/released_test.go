package shard_test

import (
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/shard"
)

// releasedTranscripts holds the logs of a release's own tests of the shard, as that release judged them. Never replace the file.
func releasedTranscripts(t *testing.T, release string) (all []transcript) {
	file, err := os.Open("testdata/" + release + ".transcripts")
	require.NoError(t, err)
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, gob.NewDecoder(unpacked).Decode(&all))
	require.Greater(t, len(all), 80)
	return all
}

// inWords leaves out what results have gained since.
func inWords(t *testing.T, results [][]byte) (words []string) {
	for _, encoded := range results {
		r := new(pb.Result)
		require.NoError(t, r.UnmarshalVT(encoded))
		words = append(words, fmt.Sprint(r.Verdict, r.Refusal, r.Epoch, r.Holder, r.Receipt, r.Delivered, r.QuietMs, r.SavedEntries, r.Listed))
	}
	return words
}

// One replica may have applied a batch before the upgrade and another after it, so even the rows' bytes must match.
func TestAReleasedLogGetsItsReleasesVerdictsAndRows(t *testing.T) {
	for _, want := range slices.Concat(releasedTranscripts(t, "first"), releasedTranscripts(t, "second"), releasedTranscripts(t, "third"), releasedTranscripts(t, "fourth"), releasedTranscripts(t, "fifth"), releasedTranscripts(t, "sixth")) {
		t.Run(want.Name, func(t *testing.T) {
			t.Parallel()
			replay(t, want.Batches, func(i int, batch *pb.Batch, got effect) {
				require.Equal(t, inWords(t, want.Effects[i].Results), inWords(t, got.Results), "batch %d", i)
				if got.State != want.Effects[i].State {
					require.Fail(t, "the rows differ", "after batch %d: %.2000v", i, commandsOf(batch))
				}
			})
		})
	}
}

// A tractor of the first release goes on sending such steps to a site that has the new rules.
func TestTodaysRulesAcceptAReleasedTractorsSteps(t *testing.T) {
	for _, want := range releasedTranscripts(t, "first") {
		t.Run(want.Name, func(t *testing.T) {
			t.Parallel()
			// Only the tractors' accepted steps get today's rules, so that each meets the state for which it was written.
			batches, promoted, tractors := slices.Clone(want.Batches), map[int]bool{}, map[uint64]bool{}
			for i, encoded := range batches {
				batch, result := new(pb.Batch), new(pb.Result)
				require.NoError(t, batch.UnmarshalVT(encoded))
				if len(batch.Commands) != 1 {
					continue
				}
				require.NoError(t, result.UnmarshalVT(want.Effects[i].Results[0]))
				if result.Verdict == pb.Verdict_ACCEPTED && byTractor(commandsOf(batch)[0], tractors) {
					batch.Format = shard.BatchFormat
					batches[i], promoted[i] = pb.Encode(batch), true
				}
			}
			replay(t, batches, func(i int, batch *pb.Batch, got effect) {
				if result := new(pb.Result); promoted[i] && (result.UnmarshalVT(got.Results[0]) != nil || result.Verdict != pb.Verdict_ACCEPTED) {
					require.Fail(t, "a step is rejected", "batch %d, %v: %.2000v", i, result, commandsOf(batch))
				}
			})
		})
	}
}

func commandsOf(batch *pb.Batch) (commands []*pb.Command) {
	for _, encoded := range batch.Commands {
		command := new(pb.Command)
		_ = command.UnmarshalVT(encoded) // Some are malformed on purpose.
		commands = append(commands, command)
	}
	return commands
}

// byTractor keeps the runs that tractors have begun in tractors.
func byTractor(command *pb.Command, tractors map[uint64]bool) bool {
	entry := new(tesselv1.Entry)
	if command.GetStep() == nil || entry.UnmarshalVT(command.GetStep().Entry) != nil {
		return command.GetUpload() != nil
	}
	if entry.Begin != nil {
		tractors[entry.Run] = entry.Begin.Host.IsTractor()
	}
	return tractors[entry.Run]
}
