package seeded

import (
	"context"
	"log/slog"
)

// processLog is the log of one life of a machine. It falls silent when that ends.
type processLog struct {
	slog.Handler
	machine *machine
	life    context.Context
}

func (l processLog) Enabled(context.Context, slog.Level) bool { return l.life.Err() == nil }

func (l processLog) Handle(ctx context.Context, line slog.Record) error {
	select {
	case l.machine.spoke <- l.machine:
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
