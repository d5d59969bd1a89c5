package edge

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/internal/core/limits"
	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/core/refusal"
	"github.com/tessel-freight/tessel/internal/host/crashguard"
	"github.com/tessel-freight/tessel/internal/platform/env"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
	"github.com/tessel-freight/tessel/internal/storage/datadir"
)

// A stack overflow, or running out of memory, ends the process before it can say whose handler did it. So a file
// names each handler's input while that is decided, and a start counts a death against the one that it finds there.
// The file need only outlast the process. But a handler may take the whole machine down, so it is also flushed
// for the inputs that have killed before, and for the first of those that come again by themselves after a start.
// The state's encoder has a place of its own in the file, and the tractor can go on without it. So has the snapshot or
// entry from which the state is being rebuilt. Without that the subject stops, but the tractor still syncs.

const (
	decidingFile, deathsFile = "deciding", "deaths"
	// flushedInputs is how many are flushed of each such sort. If a deadly one comes later, the next start is nearer to it.
	flushedInputs = 256
	// An input that has killed too often is not decided until the process has run for so long. Each further death makes it ten times as long.
	firstRest, longestRest = time.Minute, time.Hour
	// keptSuspects bounds the inputs that have killed less often. A power cut can add one.
	keptSuspects   = 1024
	encoderSuspect = crashguard.EncoderSuspect
)

// The file's places.
const (
	inputPlace = iota
	encoderPlace
	rebuildPlace
	places
)

// deaths keeps a tractor from running the handlers that keep killing it. It goes on if the disk fails it, which may cost more deaths.
type deaths struct {
	data      *datadir.Folder
	clock     env.Clock
	log       *slog.Logger
	startedAt time.Duration
	// encoderBarredUntil is an uptime. It is read without the lock, which a flush may hold for long.
	encoderBarredUntil time.Duration

	mu     syncx.Lock
	counts *pb.Deaths
	// file is nil if it could not be opened, and deciding is what it holds.
	file     vfs.File
	mapped   env.Mapped
	deciding [places]uint64
	flushed  map[pb.TrialInput]int
	warned   bool
	// calling has the calls under way that counts includes.
	calling map[uint64]bool
}

func openDeaths(cfg *Config, data *datadir.Folder, build string) *deaths {
	d := &deaths{data: data, clock: cfg.Env.Clock, log: cfg.Log, startedAt: cfg.Env.Clock.Uptime(), counts: new(pb.Deaths), flushed: map[pb.TrialInput]int{}}
	d.mu, d.calling = syncx.NewLock(), map[uint64]bool{}
	if err := data.Load(deathsFile, d.counts); !errors.Is(err, fs.ErrNotExist) {
		d.warn(err)
	}
	file, err := cfg.Env.FS.OpenReadWrite(data.Path(decidingFile), vfs.WriteCategoryUnspecified)
	if d.warn(err); err != nil {
		return d
	}
	var left [8 * places]byte
	_, _ = file.ReadAt(left[:], 0) // A new file is empty.
	named := func(place int) uint64 { return binary.LittleEndian.Uint64(left[8*place:]) }
	d.count(cmp.Or(named(inputPlace), named(rebuildPlace)), named(encoderPlace) != 0, build)
	d.file = file
	d.clear()
	d.warn(errors.Join(file.Sync(), env.SyncDir(cfg.Env.FS, cfg.DataDir)))
	d.mapped = env.Map(file, len(left))
	if barred := d.bar(encoderSuspect); barred != nil {
		d.encoderBarredUntil = d.startedAt + restAfter(d.counts.ByInput[encoderSuspect])
		d.log.Error("this tractor goes on without snapshots, since its state's encoder keeps killing it", "reason", barred)
	}
	return d
}

// count takes what the last process was deciding or rebuilding as it ended, or 0, and whether it was encoding.
func (d *deaths) count(killer uint64, encoding bool, build string) {
	last := d.counts
	d.counts = &pb.Deaths{Build: build, ByInput: map[uint64]uint32{}}
	counts := d.counts.ByInput
	if maps.Copy(counts, last.ByInput); len(counts) >= keptSuspects {
		maps.DeleteFunc(counts, func(suspect uint64, deaths uint32) bool {
			return deaths < limits.Trials && suspect != killer && suspect != encoderSuspect
		})
	}
	if encoding {
		counts[encoderSuspect]++
	}
	// An encoder may die of the step that is being decided, and survive the state before it.
	if killer != 0 && (!encoding || counts[encoderSuspect] < limits.Trials) {
		counts[killer]++
	}
	if last.Build != build {
		for suspect, deaths := range counts {
			counts[suspect] = min(deaths, limits.Trials-1)
		}
	}
	if killer != 0 || encoding || last.Build != build && len(counts) > 0 {
		d.warn(d.data.Save(deathsFile, d.counts))
	}
}

// Deciding implements host.Provisional.
func (d *deaths) Deciding(input pb.TrialInput, suspect uint64) *tesselv1.Refusal {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.acquit(inputPlace)
	if barred := d.bar(suspect); barred != nil {
		return barred
	}
	if d.name(inputPlace, suspect); d.counts.ByInput[suspect] > 0 || input != pb.TrialInput_REQUEST_INPUT && d.flushed[input] < flushedInputs {
		d.flushed[input]++
		d.flush()
	}
	return nil
}

// Encoding implements host.Provisional.
func (d *deaths) Encoding() *tesselv1.Refusal {
	d.mu.Lock()
	defer d.mu.Unlock()
	barred := d.bar(encoderSuspect)
	if barred == nil {
		d.name(encoderPlace, encoderSuspect)
	}
	return barred
}

// Encoded implements host.Provisional.
func (d *deaths) Encoded() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.acquit(encoderPlace)
}

// Rebuilding implements host.Provisional.
func (d *deaths) Rebuilding(suspect uint64) *tesselv1.Refusal {
	d.mu.Lock()
	defer d.mu.Unlock()
	if barred := d.bar(suspect); barred != nil {
		return barred
	}
	if d.name(rebuildPlace, suspect); d.counts.ByInput[suspect] > 0 {
		d.flush()
	}
	return nil
}

// Rebuilt implements host.Provisional.
func (d *deaths) Rebuilt() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.acquit(rebuildPlace)
}

// barredEncoders is 1 while the tractor goes on without its encoder, which the status shows as it does one that hangs.
func (d *deaths) barredEncoders() uint32 {
	if d.encoderBarredUntil > d.clock.Uptime() {
		return 1
	}
	return 0
}

// bar returns nil unless a suspect has killed too often to run yet.
func (d *deaths) bar(suspect uint64) *tesselv1.Refusal {
	deaths := d.counts.ByInput[suspect]
	if rest := restAfter(deaths); d.clock.Uptime() < d.startedAt+rest {
		return refusal.New(refusal.HandlerHung, "the code did not return before its tractor died, %d times in a row; this build does not run it again until it has been up for %v", deaths, rest)
	}
	return nil
}

func restAfter(deaths uint32) time.Duration {
	if deaths < limits.Trials {
		return 0
	}
	rest := firstRest
	for range deaths - limits.Trials {
		rest = min(10*rest, longestRest)
	}
	return rest
}

// Decided implements host.Provisional.
func (d *deaths) Decided() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.acquit(inputPlace)
}

func (d *deaths) acquit(place int) {
	suspect := d.deciding[place]
	if suspect == 0 {
		return
	}
	if d.name(place, 0); d.counts.ByInput[suspect] == 0 {
		return
	}
	// Code that was given up has not survived yet.
	if d.flush(); !d.calling[suspect] {
		delete(d.counts.ByInput, suspect)
		d.warn(d.data.Save(deathsFile, d.counts))
	}
}

func (d *deaths) flush() {
	if d.file != nil {
		d.warn(d.file.SyncData())
	}
}

func (d *deaths) clear() {
	for place := range places {
		d.name(place, 0)
	}
}

func (d *deaths) name(place int, suspect uint64) {
	if d.deciding[place] = suspect; d.file != nil && !d.mapped.Store(8*place, suspect) {
		_, err := d.file.WriteAt(binary.LittleEndian.AppendUint64(nil, suspect), int64(8*place))
		d.warn(err)
	}
}

func (d *deaths) warn(err error) {
	if err != nil && !d.warned {
		d.warned = true
		d.log.Warn("the disk cannot keep count of the handlers that kill this tractor", "error", err)
	}
}

// close blames no handler that is still running, since a stop is not its doing. Later calls leave the disk alone.
func (d *deaths) close() (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.withdrawCalls()
	if d.clear(); d.file != nil {
		err = errors.Join(d.mapped.Close(), d.file.Close())
	}
	d.file, d.counts = nil, new(pb.Deaths)
	return err
}
