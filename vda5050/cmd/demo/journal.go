package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
)

// journal prints the vehicle's as it grows.
type journal struct {
	client   *client.Client
	position uint64
}

// printUntil goes on to the first entry that has a word in it.
func (j *journal) printUntil(ctx context.Context, word string) error {
	for saved, err := range j.client.Follow(ctx, &tesselv1.ReadJournalRequest{Subject: subject, After: j.position}) {
		if err != nil {
			return fmt.Errorf("waiting for %s: %w", word, err)
		}
		j.position = saved.Entry.Position
		found := false
		for _, line := range describe(saved.Entry) {
			fmt.Printf("  %2d  %s\n", j.position, line)
			found = found || strings.Contains(line, word)
		}
		if found {
			break
		}
	}
	return nil
}

func describe(entry *tesselv1.Entry) (lines []string) {
	for _, event := range entry.Events {
		lines = append(lines, fmt.Sprintf("%-11s %s", event.Type, event.Data))
	}
	for _, change := range entry.Commitments {
		if change.GetAccept() != nil {
			lines = append(lines, "the vehicle has accepted the order")
		} else if end := change.GetSettle(); end != nil {
			lines = append(lines, fmt.Sprintf("%-11s %s", end.State, end.Data))
		}
	}
	return lines
}
