package fault

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/archive"
)

// ArchiveFaults is how an archive misbehaves. The zero value is a sound one.
type ArchiveFaults struct {
	// Delay is added to each call. A long one is a store that accepts connections and says nothing.
	Delay time.Duration
	// Fail is the share of calls that fail. Half the writes among them take effect all the same.
	Fail float64
	// Spoil is the share of writes that are acknowledged, and stored with a wrong byte or not at all.
	Spoil float64
}

// Archive is an object store in memory.
type Archive struct {
	mu      sync.Mutex
	random  *rand.Rand
	faults  ArchiveFaults
	objects map[string][]byte
	written int64
}

var errArchive = errors.New("the archive failed")

// NewArchive returns an empty, sound archive.
func NewArchive(seed uint64) *Archive {
	return &Archive{random: rand.New(rand.NewPCG(seed, 0)), objects: map[string][]byte{}}
}

// Set replaces the faults.
func (a *Archive) Set(faults ArchiveFaults) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.faults = faults
}

// Written counts the bytes that it has been sent.
func (a *Archive) Written() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.written
}

func (a *Archive) String() string { return "memory" }

func (a *Archive) call(ctx context.Context, written int64, work func() error) (err error) {
	ctx, watch := archive.Watched(ctx, written)
	defer func() { err = watch.End(err) }()
	a.mu.Lock()
	delay := a.faults.Delay
	a.mu.Unlock()
	if !syncx.Sleep(ctx, delay) || ctx.Err() != nil {
		return ctx.Err()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	switch draw := a.random.Float64(); {
	case draw >= a.faults.Fail:
		return work()
	case a.faults.Fail < 1 && draw < a.faults.Fail/2:
		_ = work()
	}
	return errArchive
}

// Put is archive.Store's.
func (a *Archive) Put(ctx context.Context, name string, content *io.SectionReader) error {
	data, err := io.ReadAll(io.NewSectionReader(content, 0, content.Size()))
	if err != nil {
		return err
	}
	return a.call(ctx, content.Size(), func() error {
		a.written += content.Size()
		switch draw := a.random.Float64(); {
		case draw < a.faults.Spoil/2:
			return nil
		case draw < a.faults.Spoil && len(data) > 0:
			data[a.random.IntN(len(data))] ^= 1
		}
		a.objects[name] = data
		return nil
	})
}

// Get is archive.Store's.
func (a *Archive) Get(ctx context.Context, name string, offset, length int64) (data []byte, _ error) {
	err := a.call(ctx, 0, func() error {
		object, found := a.objects[name]
		if !found {
			return fmt.Errorf("%s: %w", name, archive.ErrMissing)
		}
		size := int64(len(object))
		data = slices.Clone(object[min(offset, size):min(offset+length, size)])
		return nil
	})
	return data, err
}

// List is archive.Store's.
func (a *Archive) List(ctx context.Context, folder string) iter.Seq2[archive.Object, error] {
	return func(yield func(archive.Object, error) bool) {
		var found []archive.Object
		if err := a.call(ctx, 0, func() error {
			for _, name := range slices.Sorted(maps.Keys(a.objects)) {
				if rest, ok := strings.CutPrefix(name, folder+"/"); ok && !strings.Contains(rest, "/") {
					found = append(found, archive.Object{Name: rest, Size: int64(len(a.objects[name]))})
				}
			}
			return nil
		}); err != nil {
			yield(archive.Object{}, err)
			return
		}
		for _, o := range found {
			if !yield(o, nil) {
				return
			}
		}
	}
}

// Delete is archive.Store's.
func (a *Archive) Delete(ctx context.Context, name string) error {
	return a.call(ctx, 0, func() error {
		delete(a.objects, name)
		return nil
	})
}
