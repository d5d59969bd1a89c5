package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/api/paging"
	"github.com/tessel-freight/tessel/internal/cli/render"
)

func replayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "replay SUBJECT...", Short: "Replay whole journals, and compare them with their snapshots", Args: cobra.MinimumNArgs(1),
		Long: `Replay whole journals, and compare them with their snapshots. The subjects go on meanwhile.
If one differs, hosts pass over all of its kind's older snapshots, and its subjects load again.
A replay outlasts --timeout by a minute, so run the command again to go on waiting.`,
		Example: "  tessel subject replay yard/crane/c-4 --timeout 1h",
	}
	return remoteCommand(cmd, func(ctx context.Context, r *remote, subjects []string) error {
		for _, id := range subjects {
			state, err := paging.Call(ctx, r.Timeout, r.API.GetState, &tesselv1.GetStateRequest{Subject: id, Replay: true})
			if err != nil {
				return err
			} else if state.Replay == tesselv1.ReplayFinding_REPLAY_FINDING_UNSPECIFIED {
				return errors.New("the server is of version 6, and has replayed nothing")
			}
			state.Data = nil
			if err := emit(r, state, replayWords); err != nil {
				return err
			}
		}
		return nil
	})
}

func replayWords(s *tesselv1.SubjectState) string {
	finding := "no snapshot differs"
	if s.Replay == tesselv1.ReplayFinding_SNAPSHOT_OUTDATED {
		finding = "its snapshot is outdated, and hosts pass it over"
	}
	return fmt.Sprintf("%s: replayed to position %d; %s.", render.Text(s.Subject), s.Position, finding)
}
