package seeded

import (
	"context"
	"log/slog"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"
)

// topics is how many lots the kinds of log line are dealt into. An ambush waits
// for one lot, so that a rare kind of line is not drowned by the common ones.
const topics = 16

// topicOf goes by a line's letters, and so not by the numbers in it.
func topicOf(message string, seed uint64) uint64 {
	digest := xxhash.NewWithSeed(seed)
	for _, word := range strings.FieldsFunc(message, func(r rune) bool { return !unicode.IsLetter(r) }) {
		_, _ = digest.WriteString(word) // It never fails.
	}
	return digest.Sum64() % topics
}

// processLog is the log of one life of a machine. It falls silent when that ends.
type processLog struct {
	slog.Handler
	machine *machine
	life    context.Context
}

func (l processLog) Enabled(context.Context, slog.Level) bool { return l.life.Err() == nil }

func (l processLog) Handle(ctx context.Context, line slog.Record) error {
	select {
	case l.machine.spoke[topicOf(line.Message, l.machine.day.Seed)] <- l.machine:
	default:
	}
	if !l.Handler.Enabled(ctx, line.Level) {
		return nil
	}
	return l.Handler.Handle(ctx, line)
}

func (l processLog) WithAttrs(attrs []slog.Attr) slog.Handler {
	l.Handler = l.Handler.WithAttrs(attrs)
	return l
}
