package segment

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

const (
	// loanLife is how long a loan outlasts its last use, so that a reader who comes back need not start over.
	loanLife = time.Minute
	// shardLoans bounds the disk that a shard's loans take, and fetchesAtOnce the memory of a server's.
	shardLoans    = 4
	fetchesAtOnce = 2
	// A loan leaves a quarter of the disk free, or spareBytes. Otherwise it waits in memory for its first use, for up to briefLife.
	spareBytes = 2 << 30
	briefLife  = 2 * time.Second
)

// Loan is a segment that feeds have fetched from another source. It lies in a draft, so it counts as no copy.
// As an error it says that the segment is on its way.
type Loan struct {
	of    Info
	path  string
	life  *time.Timer
	end   context.CancelFunc
	ready chan struct{}
	err   error
	// data is set in place of the draft if the disk is short of room.
	data []byte
}

func (l *Loan) Error() string { return fmt.Sprintf("%v is being fetched", l.of) }

// Await reports whether the fetch has ended before the context, and if so how.
func (l *Loan) Await(ctx context.Context) (ended bool, _ error) {
	select {
	case <-l.ready:
		return true, l.err
	case <-ctx.Done():
		return false, nil
	}
}

func (l *Loan) isReady() bool {
	select {
	case <-l.ready:
		return true
	default:
		return false
	}
}

type loans struct {
	mu sync.Mutex
	// ofShard has the last that was used last.
	ofShard map[uint32][]*Loan
	fetches chan struct{}
}

// atHand returns a segment's file from this server's disk, or else a loan to wait for.
func (r *Reader) atHand(ctx context.Context, segment Info) (file File, _ error) {
	file.Info = segment
	read := func(from Source) (err error) {
		file.Data, err = Read(ctx, from, segment)
		return err
	}
	if r.Folder.open(segment, read) == nil {
		return file, nil
	}
	loan := r.borrow(ctx, segment)
	if loan.of != segment || !loan.isReady() || loan.err != nil {
		return file, loan
	}
	if file.Data = loan.data; file.Data != nil {
		r.loans.drop(loan)
		return file, nil
	}
	draft, err := r.Folder.fs.Open(loan.path)
	if err == nil {
		err = errors.Join(read(openFile{draft}), draft.Close())
	}
	if err != nil {
		r.loans.drop(loan)
		return file, fmt.Errorf("%v: %w: %s", segment, ErrUnavailable, err.Error())
	}
	return file, nil
}

// borrow returns the segment's loan. If the shard has no room for one, it returns another that is being fetched.
func (r *Reader) borrow(ctx context.Context, segment Info) *Loan {
	all := &r.loans
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.ofShard == nil {
		all.ofShard, all.fetches = map[uint32][]*Loan{}, make(chan struct{}, fetchesAtOnce)
	}
	held := all.ofShard[segment.Shard]
	if i := slices.IndexFunc(held, func(l *Loan) bool { return l.of == segment }); i >= 0 {
		loan := held[i]
		loan.life.Reset(loanLife)
		all.ofShard[segment.Shard] = append(slices.Delete(held, i, i+1), loan)
		return loan
	}
	if len(held) == shardLoans {
		i := slices.IndexFunc(held, (*Loan).isReady)
		if i < 0 {
			return held[0]
		}
		held[i].end()
		held = slices.Delete(held, i, i+1)
	}
	loan := &Loan{of: segment, path: r.Folder.fs.PathJoin(r.Folder.dir, rand.Text()+draftSuffix), ready: make(chan struct{})}
	ctx, loan.end = context.WithCancel(ctx)
	loan.life, all.ofShard[segment.Shard] = time.AfterFunc(loanLife, loan.end), append(held, loan)
	r.Users.Go(func() { r.keepLoan(ctx, loan) })
	return loan
}

func (r *Reader) keepLoan(ctx context.Context, loan *Loan) {
	r.fetchLoan(ctx, loan)
	<-ctx.Done()
	r.loans.drop(loan)
	if loan.data == nil {
		_ = r.Folder.remove(loan.path) // The next start deletes every draft.
	}
}

// fetchLoan makes a loan ready, and keeps its turn for as long as the file is in memory.
func (r *Reader) fetchLoan(ctx context.Context, loan *Loan) {
	select {
	case r.loans.fetches <- struct{}{}:
		defer func() { <-r.loans.fetches }()
	case <-ctx.Done():
	}
	file, err := r.File(ctx, loan.of)
	if err == nil && r.Folder.hasRoomToSpare() {
		err = r.Folder.write(loan.path, file.Data)
	} else if err == nil {
		loan.data = file.Data
	}
	if loan.err = err; err != nil {
		r.loans.drop(loan)
	}
	if close(loan.ready); loan.data != nil {
		syncx.Sleep(ctx, briefLife)
		loan.end()
	}
}

func (f *Folder) hasRoomToSpare() bool {
	usage, err := f.fs.GetDiskUsage(f.dir)
	return err != nil || usage.AvailBytes > min(usage.TotalBytes/4, spareBytes)
}

func (all *loans) drop(loan *Loan) {
	all.mu.Lock()
	defer all.mu.Unlock()
	loan.end()
	loan.life.Stop()
	all.ofShard[loan.of.Shard] = slices.DeleteFunc(all.ofShard[loan.of.Shard], func(l *Loan) bool { return l == loan })
}
