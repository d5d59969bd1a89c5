package segment

import (
	"context"
	"errors"
	"fmt"
)

// SetLost says how to find out whether a segment has no copy left. With a context that has ended it must not wait.
func (r *Reader) SetLost(isLost func(context.Context, Info) bool) { r.isLost.Store(&isLost) }

// IsLost asks as SetLost said to.
func (r *Reader) IsLost(ctx context.Context, segment Info) bool {
	isLost := r.isLost.Load()
	return isLost != nil && (*isLost)(ctx, segment)
}

// Without returns keys whose readers take some files to be gone for good, whether or not a copy turns up.
func (k Keys) Without(files []Info) Keys {
	k.writtenOff = map[Info]bool{}
	for _, file := range files {
		k.writtenOff[file] = true
	}
	return k
}

// WrittenOff reports whether a file is one of those.
func (k Keys) WrittenOff(file Info) bool { return len(k.writtenOff) > 0 && k.writtenOff[file] }

type lossKey struct{}

// TellingLosses adds ErrLost to the error of a read whose segment has no copy left.
// With passOver, a KeysReader leaves such digests out. No claim may be decided so.
func TellingLosses(ctx context.Context, passOver bool) context.Context {
	return context.WithValue(ctx, lossKey{}, passOver)
}

func passesOver(ctx context.Context, err error) bool {
	passOver, _ := ctx.Value(lossKey{}).(bool)
	return passOver && errors.Is(err, ErrLost)
}

func (r *Reader) unavailable(ctx context.Context, segment Info, why error) error {
	err := fmt.Errorf("%v: %w: %s", segment, ErrUnavailable, why.Error())
	if ctx.Value(lossKey{}) != nil && r.IsLost(ctx, segment) {
		return fmt.Errorf("%w: %w", ErrLost, err)
	}
	return err
}

// mayPass returns the first of two errors, unless only the second may pass. Either segment could have what is wanted.
func mayPass(first, second error) error {
	if first == nil || second != nil && errors.Is(first, ErrLost) && !errors.Is(second, ErrLost) {
		return second
	}
	return first
}
